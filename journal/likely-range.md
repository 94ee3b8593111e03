# The likely range

**Problem.** A bound has room for a fire that nobody sees, so in clean air a silent PM2.5 sensor's was 130 µg/m³ wide. Taking that room off the
bound breaks the promise in a fire. So a second range goes beside it. A model made these trials. [The block's format](block-format.md) has its own entry.

## How much to keep

The inputs of the bounds were saved in every fourth window of real replays, on seeds from 2100000, and each rule was scored on those. The table
is of the first 23 runs without a fire and 10 with one, of all three generators. Scores are 95% interval scores over the bound's, for sensors and
then districts. No row has the hazard or the least room.

| Power of the slack | Rim | Witnesses | No fire: score | Districts hold for each kind | Fire: score | Holds over all estimates |
|---|---|---|---|---|---|---|
| 1 | 1 | 1 | 0.41, 0.40 | 23 | 0.55, 0.53 | 10 |
| 0.5 | 0.5 | 0.7 | 0.33, 0.29 | 21 | 0.45, 0.42 | 9 |
| 0.5 | 0.25 | 0.7 | 0.31, 0.28 | 21 | 0.47, 0.44 | 8 |
| 0.5 | 0 | 0.7 | 0.31, 0.28 | 21 | 0.54, 0.48 | 8 |
| 0.3 | 0.25 | 0.5, and half the edges | 0.30, 0.25 | 19 | 0.46, 0.40 | 8 |
| 0.3 | 0.25 | 0, and no edges | 0.29, 0.25 | 19 | 0.45, 0.38 | 8 |
| 0 | 0.25 | 0.5 | 0.29, 0.24 | 16 | 0.46, 0.40 | 8 |

Every row held over all estimates in all 23 calm runs. We chose 0.3, 0.4 and 0.6, with the edges whole, which lies between these rows. Under 0.3 the
score hardly falls, and runs start to miss. The rim is what live sensors do show, so it belongs in the range, and without it fires score a
seventh worse. Witnesses and edges cost 2% to 3%, and exist for events that these runs lack.

**A wrong guess:** that dropping the room would be nearly all of it. A third of what is then left is slack, which only a promise for every run needs.

## Less for districts

Districts then scored 0.93 of inverse distance, and the target was 0.9. The rim, the witnesses and the edges each take a district's silent sensors to err
together, which is a worst case. These are districts' scores over those before, in 40 runs of 100 gateways with no fire (seeds from 3100000) and 7 of `intel-lab`.

| Change | `synth` | `heldout` | `varied` | `intel-lab` | Runs under 93% | For some kind |
|---|---|---|---|---|---|---|
| None | 1 | 1 | 1 | 1 | 1 | 5 |
| No slack | 0.98 | 0.97 | 0.96 | 0.96 | 3 | 13 |
| 0.2 of the rim | 0.97 | 0.98 | 0.98 | 1.00 | 1 | 5 |
| 0.3 of the witnesses | 0.95 | 0.98 | 0.98 | 1.00 | 1 | 7 |
| Half of the edges | 0.98 | 0.96 | 1.00 | 0.92 | 1 | 5 |
| **0.25, 0.35 and a half** | 0.91 | 0.93 | 0.96 | 0.91 | 1 | 7 |

## What it misses

On the next campaign's seeds, districts scored 0.28 of their bound, down from 0.32, but again 0.93 of inverse distance, and 1.04 on `synth` alone. So the target is missed.
In runs with a fire, their likely ranges held in 69 of 100, against 78 on the earlier seeds.

On `intel-lab` in 5-minute windows it scores worse in some runs than inverse distance on changes, whose width is chosen with hindsight for each run. Before that
last change, in 16 runs (seeds from 500), its score was 0.66 of the peer's for sensors and 0.80 for districts, and it lost 2 and 5 runs. A run has about six
outages, and when none meets the morning sun, the peer is told so.

| Tried on those runs | Score | Runs lost | Runs under 93% |
|---|---|---|---|
| × 0.85 | 0.61, 0.70 | 1, 2 | 2, 1 |
| × 0.7 | 0.59, 0.63 | 1, 2 | 8, 4 |
| Narrower as the live sensors have strayed less than usual, to the power 0.3 | 0.63, 0.75 | 1, 5 | 4, 2 |

We expected the last to work, since nights are calm. But the sun reaches a few thermometers at a time, so the live ones can be calm while the silent ones are not. No width wins every run.

## Hours

An hour's range treats gaps, and bursts in an Leq, as its bound does. Otherwise an hour of old blocks would not give the bound itself.
