# One search for what could be hiding

## A step that the weather hides

If the town steps while its weather goes the other way, the live sensors show less than the step, or nothing. The story `nudge` draws steps of 0.7 to 4 times the weather's deviation, and 11 of 120 broke the promise.
An [earlier attempt](bugs/silent-area-stays-while-the-town-steps.md) added two typical moves of a cluster, and doubled thermometers' scores. But a step of the town is common to all its clusters, so only the weather that they share can hide it.
In a city of 200 gateways that is little. The trials are on saved inputs, and scores are over those with no such room.

| Room | Of 120 towns, hold: over all estimates, each scope | Calm cities' scores: districts, sensors |
|---|---|---|
| None | 109, 100 | 1, 1 |
| The clusters' move, plus 1.5 deviations of the cell's. Districts get it only where they are many | 116, 112 | 1.002, 1.002 |
| The same with 2.5 | 120, 115 | 1.004, 1.006 |
| The cell's move beyond its trend, plus 2.5 deviations, for every district too | 118, 115 | 1.008, 1.002 |
| **The same with 3.5** | 120, 118 | 1.013, 1.005 |

Leaving out the trend is what lets districts have this room without holding back a heat wave's alert. On hourly windows the same room raised the real recordings' district scores by 24 to 29%, since the course of the day passes for a step.
So windows of over two minutes keep their stated limit.
