# The estimator's CPU while gateways flap

## The problem

With a new 2.5% of gateways silent in each window, a cell of a million took 224 ms to estimate and 92 to learn, of its workers' 640. A prototype estimated brief silences by regression,
and carried lasting holes between solves. It made some bounds four times as wide, and errors up to half as large again. It was to be kept only if districts' scores and errors rose by under 2%.

## What was tried

Times are in core-ms a window, for one cell of 54,000 sensors and 37,000 in its halo. Those of single changes are from profiles on a busy machine, whose speed varied by a third.

| Change | Saves | Results | Taken |
|---|---|---|---|
| No plumes in a silence's first 30 s. Their rim then also stays cached beside a lasting hole | 40 | Scores within 0.2% | Yes |
| No solvers built ahead while the silent sensors keep changing | About 30 of learning | The same | Yes |
| Refits and hold-outs at the calm pace, unless a silence has lasted three windows | About 20 of learning | On the board, the same | Yes |
| Nearest neighbours in C, by boxes over the standing tree's order | About 10. It needs no tree of the live sensors | The same, but for ties | Yes |
| The search's tally in C, over only the targets in reach | 15, and 360 of 1,100 in a country of 25,000 devices | Scores within 0.1% | Yes |
| The history's past in C | About 8 | The same | Yes |
| [Brief silences without the first stage](../experiments/brief) | At most 27 | Sensors' errors rise by up to 2%, and districts' by 13%, 14% and 1% for temperature, PM2.5 and noise | No |
| Carrying lasting holes | Not built | The prototype's districts were 6 to 36% wider | No |

I guessed that one silent window needs no model in time. That is so for a sensor. But a district's error is that of its gateway's mean, which only the first stage predicts from the wind and the past.

## The result

These are three runs of each, in turn. The first column is 0.4.0.dev2, and the second has the search.

| Core-ms a window | ec1130d2 | c27dbd8c | Now |
|---|---|---|---|
| Flapping: estimating and learning | 233, 252, 273 | 312, 250, 319 | 164, 150, 181 |
| The same 2.5% stay silent: both | 203, 183, 201 | 242, 204, 250 | 200, 163, 243 |
| 60 of 800 gateways dead: estimating | 146, 151, 150 | 163, 159, 172 | 128, 130, 114 |

So flapping takes 0.65 of the release's time, and an outage 0.85. That is about 90 of the workers' 640 ms, so **it does not halve them**. The board's part `cpu` has a flapping row.

## What stands in the way

The rest is flat: 2,500 small reductions a window. Of about 130 ms, the first stage's 22 patches take 27, the second stage 19, the test of sources against live sensors 16, and edges, steps and witnesses 18.
In a country, that test takes 170 of 740 ms, since nearly every slow sensor has a source of its own tried on it, though only overdue ones count for a district.
