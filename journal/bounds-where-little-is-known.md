# Bounds where little is known

Testers, who are models, broke the promise of coverage on 4dece0a in eight ways. Each bug has a file in `bugs/`. This one has the campaigns, and what the fixes cost.

## The stories

`benchmarks.accuracy.stories` draws each bug's case with random kinds, sizes and times. These are the runs that hold at all eight confidences.
Each set of seeds was fresh when it was run. The code was then changed for its misses, and each column has the count from before that.

| Story | 4dece0a, of 10 | From 5000000, of 60 | From 5200000, of 40 | From 5300000, of 40 |
|---|---|---|---|---|
| [`station`](bugs/station-that-sends-means-gets-false-bounds.md) | 1 | 60 | 40 | 40 |
| [`village`](bugs/hour-is-sure-of-its-unknown-windows.md) | 0 | 60 | 40 | 40 |
| [`habit`](bugs/bounds-forget-a-places-daily-habit.md) | 0 | 55 | 40 | 40 |
| [`interference`](bugs/readings-lost-together-get-narrow-bounds.md) | 7 | 60 | 40 | 40 |
| [`hotspots`](bugs/places-leave-no-room-for-hot-spots.md) | 8 | 59 | 37 | 39 |
| [`stranger`](bugs/never-heard-sensor-always-misses.md) | 2 | 60 | 40 | 40 |
| [`narrow`](bugs/small-fire-at-one-dead-gateway-breaks-bounds.md) | 6 | 60 | 40 | 40 |
| [`blaze`](bugs/strong-fire-on-the-rim-leaves-bounds-narrow.md) | 10 | 60 | 39 | 40 |
| [`stay`](bugs/silent-area-stays-while-the-town-steps.md) | 3 | | 40 | 38 |

`blaze` seldom breaks 4dece0a, but the two seeds in the tests do. At that time, five of these runs still missed:

- Three of `hotspots` have hot places and no hot sensor.
- `hotspots` 5300021 has 4 hot sensors and 8 hot places. It holds at 0.95 and 0.99, and is 0.3 points short at 0.98.
- `stay` 5300019 holds 28% at 0.95. Its step of about 4 µg/m³ of ozone is too like the town's own moves to be found.

Another 40 of each, from seed 6100000 at `bcb80127`, had six misses. At 0.95 and 0.99 they held:

| Run | Held | Why |
|---|---|---|
| `stranger` 6100006 | 94%, 94% | No room for the usual error. That is mended, and it holds with 149 more from that seed |
| `hotspots` 6100000 | 84%, 98% | 8 of 51 places are hot, but only 3 of 57 sensors, and less so |
| `hotspots` 6100012 | 94%, 95% | Two hot sensors are taken to be broken. Heeding so few would let one fault hold up every place's all-clear |
| `stay` 6100003 and 6100021 | 57%, 58%; 94%, 95% | A pollutant rises all around. The demo's smoke has the same inputs, and with room below it opened no alert |
| `stay` 6100007 | 73%, 89% | A step of 0.85 °C is too like the weather |

Later runs, each on seeds that were fresh. The last column has the share held at the confidence that was furthest short.

| Code | Seeds from | Stories | Hold | Misses |
|---|---|---|---|---|
| Before `ae20e215` | 7000000 | 200 each of `hotspots` and `stay` | 194, 189 | They led to `ae20e215` and `430c2370`. The worst held 8% at 0.95 |
| `430c2370` | 8200000 | 40 of each | 360 | |
| `430c2370` | 8300000 | 10 of `hotspots` | 9 | 8300000: 96.9% at 0.99. Three places are hotter than any sensor |
| `430c2370` | 8400000 | 40 of each | 358 | `stay` 8400004: 17% at 0.8, and 8400031: 86% at 0.95. Both steps are small, and hold since `5d3ec1bb` |
| `430c2370` | 9000000 | 150 of `station` and `village`, 70 of `habit` | 370 | Stopped there, as the estimator was changed |
| `5d3ec1bb` | 9500000 | 60 of each | 539 | `stay` 9500043: 67.3% at 0.7. It holds at 0.5, 0.95 and 0.99. Its step of 2 dB is as small as the weather, and so outside the fault model |
| `dffdbc1e` | 9700000 | 100 of `stay`, and 10 of each other | 180 | |

Three more batches were stopped before `ae20e215`, with no report. `hotspots` 8300000 still misses by as much, at `5d3ec1bb`.

At `430c2370`, all 330 runs of the campaign from seed 3500000 held over all estimates, and 329 for each kind and scope. Real data held too, and so did the testers' six scripts and their controls.

At `131982c9` and at `dffdbc1e`, the six scripts and their controls passed again. At `dffdbc1e` only the campaign's first round was repeated: all 33 runs held, with the scores below.

## Beside 4dece0a

These are ten of each story, from seed 9500000. Each cell has 4dece0a's figure, and then that of `5d3ec1bb`. The shares unknown are the same.

| Story | Runs that hold | Interval score | Likely range's |
|---|---|---|---|
| `station` | 1, 10 | 111, 33.5 | 105, 12.3 |
| `village` | 2, 10 | 20.2, 13.5 | 31.1, 31.1 |
| `habit` | 3, 10 | 62.2, 68.0 | 65.5, 65.5 |
| `interference` | 6, 10 | 3.05, 3.09 | 3.05, 3.09 |
| `hotspots` | 6, 10 | 30.4, 34.3 | 30.4, 34.0 |
| `stranger` | 1, 10 | 24.4, 41.6 | 28.0, 28.1 |
| `narrow` | 7, 10 | 28.5, 38.5 | 37.0, 37.0 |
| `blaze` | 7, 10 | 779, 1,460 | 878, 879 |
| `stay` | 1, 10 | 69.4, 41.0 | 102, 102 |

These are the campaign's first 33 runs from seed 3500000, of up to 200 gateways, at `5d3ec1bb`. Scores are geometric means over runs and kinds, at 0.95.

| | Sensors | Districts |
|---|---|---|
| Interval score, over 4dece0a's | 1.42 | 1.84 |
| The same, in `synth`'s substation outage | 1.05 | 1.51 |
| The likely range's score, and the mean error, over 4dece0a's | 1.00 | 1.00 |
| Unknown, in both | 0.07% | 0.49% |

All 330 runs hold over all estimates, as before.

On real data, from seed 3530000 at `5d3ec1bb`, the errors, the shares unknown and the likely ranges' scores are the same as 4dece0a's.

| Recording | Sensors' mean error | Sensors' score: 4dece0a, now | Districts' |
|---|---|---|---|
| `aqi36` | 14.8 | 395, 414 | 64.7, 90.4 |
| `dublin-noise` | 1.45 | 31.9, 35.0 | 13.7, 17.5 |
| `intel-lab` | 0.174 | 1.71, 4.53 | 0.61, 1.84 |
| The same, in 5-minute windows | 0.458 | 4.61, 8.45 | 1.81, 3.03 |
| That, on seed 3530001 | 0.214 | 2.28, 7.14 | 0.60, 1.68 |

## What each fix costs

These were switched off in turn, on up to seven runs of `synth` and on `intel-lab` in 5-minute windows. Factors are on the score, for sensors and then districts.

| Fix | Synthetic cities | `intel-lab` |
|---|---|---|
| Narrow sources | 1.23, 1.19. With scattered gateways dead, 1.5 and 2.7 | 1.04 |
| A stronger source on the rim | 1.0 without a fire or faults. With broken sensors on the rim, 3.1 and 6.7 | About 1.05 |
| Habits | Nothing in a site's first two hours | 1.6 to 2.7, and 1.4 to 2.4 |
| Steps | With narrow sources off, the calm runs and the front score as on 4dece0a | Not run alone |
| [A move that may hide a step](bugs/silent-area-stays-while-the-town-steps.md) | Sensors: 1.00 in the substation outage, up to 1.05 with scattered gateways dead, and 1.22 for heat in a heat wave | 1.00 |
| [The whole source in a district](bugs/district-lacks-room-for-the-whole-source.md) | Districts: 1.1 to 1.6, by kind and scenario | 1.00 to 1.08 |

The others cost only where their case occurs. Each was switched off on ten runs of its own story, from seed 8300000, at `430c2370`.

| Fix | Story | Runs that hold: with, without | Width at 0.95, over that without: mean, most |
|---|---|---|---|
| Stations | `station` | 10, 5 | 1.06, 1.32 |
| Sensors never heard | `stranger` | 10, 6 | 1.21, 1.32 |
| Shared gaps | `interference` | 10, 6 | 1.09, 1.26 |
| Room in a period's gaps | `village` | 10, 1 | 2.45, 3.95 |
| Steps | `stay` | 10, 7 | 1.02, 1.15 |
| A habit that comes at once | `habit` | 10, 10 | 1.00, 1.00 |
| Hot spots | `hotspots` | 9, 7 | 1.61, 4.96 |

The last two fixes of the first table changed no figure of `benchmarks.alerts.levels --seeds 7100-7105`.

## Knowing less

Two property tests hide more and more of one recording: of some sensors' past, and of their neighbours. They allow a bound to shrink by a quarter, since each history has its own fit.
The second holds for districts only. A lone silent sensor needs room for a whole narrow source, so if a sensor's room never shrank as its outage grew, every silent sensor would
have 330 µg/m³ of it. The likely range fails that test too, by up to a half in some towns.
