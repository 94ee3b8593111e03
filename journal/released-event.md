# Covering all that 0.4.0.dev2 stated

[An earlier decision](stated-source.md) made the guarantees say what the code did: the source grew over two minutes, one that ended in a step was left out, and so was any source that reached only a place.
That was weaker than the release's words. They are restored, and the code now covers them. A model made these trials.

## Sudden and flat-topped sources

Scores are at 0.95, on saved inputs of cities of up to 120 gateways from seed 21000000, over those of 65592de6. `worst` has mostly small holes.

| Room, in addition to the first row's | Cities: districts, sensors | `worst`: districts, sensors | Taken |
|---|---|---|---|
| A source that is whole at once | 1.056, 1.040 | 1.05, 1.06 | Yes |
| **A flat top with the width as its radius, among up to 34 silent sensors** | 1.063, 1.049 | 1.38, 1.07 | Yes |
| The same, fading out for districts by 128 silent sensors; by 256 | 1.095; 1.141, and 1.049 | 1.40; 1.43, and 1.07 | No |
| [A flat top one width across, in any outage](../experiments/pools), ending at the nearest live sensor | 1.134, 1.225 | 1.18, 1.12 | No |
| The same, if it may go around live sensors | 1.160, 1.275 | 1.18, 1.12 | No |
| A flat top with the width as its radius, in any outage | 1.251, 1.345 | 1.48, 1.16 | No |

In a larger outage, a flat top that no live sensor shows is the release's own exclusion: "a step that nothing on the outage's rim shows". `tests/estimator/test_limits.py` has its twin.

I guessed that a small flat top would hide inside the bell's room. It does for districts in deep holes, but not for sensors. A bell raises few sensors by its whole peak, and those may miss. A flat top raises all alike,
so once it covers more than may miss, they need the whole peak. Giving it only to the deepest of them cut the cost to sensors from 1.47 to 1.35.

**The price is in small outages.** With one gateway dead, a district's bound for PM2.5 is twice as wide as before. It also narrows by up to half as the outage grows from 34 to 48 sensors.
The slower fades were meant to prevent that. Even the slowest did not, since a bell never adds as much at a hole's edge.

## A source on a place

A place took its silent neighbours' room by their kriging weights, so beside live sensors it had only a part. Now it has all of its nearest silent sensor's, within three widths.
The trial has 21 towns with 1 to 12 gateways dead, sensors 100 to 410 m apart, and a source of 10 or 160 m on the one place. 0.4.0.dev2 kept the promise in 11, and this keeps it in all.
With no sensor silent, there is no such room, as in the release: the stated source is among silent sensors. Neither held with a source of 160 m between live sensors 205 or 410 m apart.

## A place's verdict

Verdicts had been given the published bound's room for hot spots. Among under about 60 dust sensors, no place could then be `under` in clean air. And since the release, one sensor that read high kept every place among under 230 from its all-clear.

A narrower published bound would break the promise in towns whose hot spots no sensor shows, and those have the inputs of clean towns. So the verdict must have less room than the bound, or stay undecided.
It can: the bound must hold at nearly all of a run's places together, and the verdict at one. Of n sensors and a place, each is as likely as any other to be the hottest. So the place is hotter than all but k sensors with a chance of (k + 1) / (n + 1).

| At 0.95, the verdict has room for | Under 19 sensors | 19 to 38 | From 39 |
|---|---|---|---|
| A hot spot that no sensor shows | Yes | No | No |
| The hottest that one shows | Yes | Yes | No, but for places near it |

That chance is over the draw of the sensors' spots. In a town where one spot in twelve is hot and by chance no sensor shows it, those places are wrongly `under`, as in the release.

**The first form of this sent false all-clears,** which a second model found. It passed over the hottest sensor even beside the place, where the rank argument is void, and it called an ending `cleared` once the verdict was `under` at 0.95.
In 20 towns with smoke that lingered at the place, it cleared 17 alerts, where the release cleared 2. Now a place's 12 nearest sensors are never passed over, and `cleared` needs the same argument at 0.99, in every window of `clear_s`.
Of 20 like towns it clears 1, and the release 2. In that one, the smoke is 29 m wide and adds 10 µg/m³ to one sensor.
A chance of exactly 1% takes 99 sensors, and the release's tests expect all-clears among 96 and 98. So 1.5% is allowed: under 66 sensors, or 133 with one that reads high, alerts end as `withdrawn`.

An older flaw showed on the way. To end an alert, the newest window's room for hot spots was taken off the whole average's bound. That room can leap, here from 10 to 538 µg/m³, and an alert was withdrawn while its average was still over.
What is taken off must now leave that window's other errors.

## Sensors that were never heard

The failure that [could not be reproduced](stated-source.md#sensors-that-were-never-heard) needs a whole area that was never heard, at a height of its own. Its errors are then one draw, and not many.
`benchmarks.accuracy.uplands` has two such lands now. These are its seeds from 7770000.

| Rule | Dales and hamlets: runs that break the promise | Runs in which the never heard miss by themselves |
|---|---|---|
| As it was | 2 of 36 | 15 of 36 |
| Room of the kind's margin in such an area | 0 of 60 | 2 of 60. In one, 104 sensors held 62% at 0.95 |
| **Unknown in such an area** | 0 of 60 | 24 of 60, mostly at confidences under 0.95. They are the 1 to 68 sensors that are left at its edge, or in clumps too small to tell from chance |

Both rules kept the promise. But no room is enough for every valley, and a bound of 25 °C is of no use, so they are unknown. That goes for every kind, since a valley also holds its own smoke.
A district with over a tenth of its sensors there is unknown until they are heard, and so has no verdict. In the 120 runs with hills or heavy tails and no such area, the never heard held by themselves under both rules.
In the first windows of a slow network, sensors that are yet to be heard can pass for an area: that made 3% of one saved run's estimates unknown, and next to none in nine others.
What is left has no cure, and a twin test: scattered sensors that were never heard, and read unlike nearly all that were.

## Winning it back

Each change is by itself, on the same saved inputs and ten countries of 1,000 devices, over the code that was taken.

| Change | Cities: districts, sensors | Countries' districts: temperature, PM2.5 | Why it was not taken |
|---|---|---|---|
| Less slack where over 12 districts have silent sensors | 1, 1 | 0.972, 0.996 | Offsets last, so many districts are not many draws |
| The one-sided quantile below, for every kind | 0.996, 1 | 0.976, 0.996 | A held-out blackout already misses on that side |
| A quarter of the usual error on top of a district's room, for 0.4 | 0.992, 1 | 0.963, 0.993 | A like change made a window wrongly `under` |
| The knot of 0.99 reaches past the source's peak | 1, 0.983 | 1, 1 | Bounds at 0.99 widen by 1.3% |
| A margin of 2.25 deviations in the live sensors' test | 0.995, 0.994 | 1, 1 | Two `worst` runs missed with it before |

**A country's PM2.5 cannot reach 0.6.** An interval score is never under the interval's width. A district with one overdue sensor must have room for 300 µg/m³ on it, which no neighbour can rule out, and [that room alone](national-bounds.md#the-room-in-a-calm-country) is 0.78 to 0.92 of the score.
Only a change to "a district's own bound has room for the whole source" would do.

## The fire of seed 31005006

Its PM2.5 districts hold 79% at 0.95, where the release holds 100%. The run holds over all estimates. The fire is 513 µg/m³ and 186 m wide, and drifts, so it adds up to 1.7 times the most that a stated source could.
For the first two minutes of the miss the rim shows next to nothing. The release held because its formula gave more room than the stated event needs. The board's two fires that miss add 2.8 and 4.3 times that room. Nothing was changed.

## The whole campaign

All runs are of abba2212, on fresh seeds, and each ran once. Figures in brackets are of 0.4.0.dev2 on the same seeds, with today's generators. Scores are over its.

| Part | Seed | Runs | Hold over all estimates, from 0.5 to 0.99 | For each kind and scope | Unknown, % | Score: districts, sensors |
|---|---|---|---|---|---|---|
| Cities | 43000000 | 330 | 330 | 326 | 2.0 of sensors, 1.2 of districts | |
| Those that the release also ran: the first round, and 16 of the second | | 49 | 49 (49) | 48 (49) | 0.62 (0.62) | 0.83, 0.98 |
| Countries, with windows of 10, 60 and 300 s | 42000000 | 100 | 100 | 97 | 0.5 of sensors, 0.3 of districts | |
| Their first three rounds | | 30 | 30 (20) | 28 (13) | 0.40 (0.15) | 1.18, 0.86 |
| `unseen` | 41000000 | 112 | 112 (111) | 111 (111) | 2.2 (4.7) | 0.91, 1.00 |
| `stories` | 41000000 | 100 | 100 (99) | | 0.66 (0.71) | –, 1.03 |
| `worst` | 41000000 | 60 | 60 (60) | 60 (60) | 0 (0) | 1.23, 1.06 |

Each version's score is over its own estimates, so the countries' is not over quite the same results. Their districts score 0.98 for temperature and 1.41 for PM2.5, where the release lacked room.
The real recordings ran on the board's own seeds, and only beside c27dbd8c: 0.994 and 1.000 of its, which makes 0.86 and 0.98 of the release's. The CPU's row was not run.

| Minutes, in the board's 12 runs of alerts and 9 of faults | Now | The release |
|---|---|---|
| Missed, of 257 over | 31.8 | 32.2 |
| False | 5.5 | 6.3 |
| Wrongly `under`, and false all-clears | 0 | 0 |
| Undecided for `smoke`, of 781 in clean air | 121 | 207 |
| False warning, from gateways on the wrong scale | 9.7 | 27.8 |
| The same from thermometers in the sun | 0 | 20.3 |
| Delay by clogged sensors | 0.8 | 0.8 |

The wrong scale misses its aim of 8, since one town of three (41060003) warned for 29 minutes. That was not traced.

| Runs that miss for a kind and scope | What held | The release |
|---|---|---|
| `heldout-plume-200-30-43005002`, of triple strength | PM2.5 districts, 90% at 0.95 | Holds |
| `heldout-plume-60-30-43005042`, of triple strength | PM2.5 districts 65%, and sensors 90% | Misses |
| `synth-inside-200-30-43000020` | PM2.5 districts, 95.5% at 0.99 | Holds |
| `synth-upwind-100-30-43005103` | PM2.5 districts, 86% at 0.95 | Holds |
| `unseen-sparse-front-6-41010097` | Not looked into | Misses, over all estimates too |
| Countries 42000005, 42000012 and 42000053 | One district each, among 2, 25 and 3 results | Not looked into |

**So one condition is not met: fewer of the cities' fires hold for each kind and scope.** The release's count on all 330 of these seeds is not known, and was 329 on others. In each of the four, one district's truth lies above its bound.
The two of ordinary strength were not traced. The drifting plumes are longer than the stated bell, so the next trial should be more weight on the rim's term for districts. [That followed.](faint-smoke.md)

The targets of 0.78, 0.90 and 0.85 are missed, at 0.83, 0.98 and 0.86, and so is a country's 0.6. That of 0.65 for undecided minutes is met, at 0.58.
