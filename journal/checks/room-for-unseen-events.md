# Checks of the room for unseen events

By a model tester who did not write [the change](../estimator-room.md), on dc80c0e, for about half an hour.

## What was tried

- **Scripts.** All 21 outside cases pass. None pins a dropped rule.
- **Three real nodes and 16 gateways,** fed 13 minutes of NO₂ and temperature from gateways 700 m apart. Four were silent for 7.5 minutes with the stated source
  among them, two of those delivered late, and the town stepped twice in seconds that five gateways lost. Exports at 0.5, 0.95 and 0.99 held 82.6%, 100% and 100%,
  and `score` found no promise broken. No node was failed, and no old site was upgraded.
- **79 replays** of towns from a generator of my own, with seven kinds, at eight confidences from 0.5 to 0.99. All of the sparse, slow, dense, 40-minute and
  front runs held over all estimates. Thirteen others missed: see below.
- **`benchmarks.accuracy.averages --gateways 80 --rounds 1 --shard 3/4`.** All three runs hold for each kind and scope. The worst hourly Leq held 99.1% at 0.95.

## Found and fixed

Each broke the promise over all estimates, only widens bounds, and has a test that fails without the changes.

| Case | Held | Cause | Change |
|---|---|---|---|
| A step in a gateway's shared gap, in 4 of 4 runs | 0% at 0.5 and 0.6 | The bound at 0.5 reached 0.56 of the step, and all miss it alike | `DOUBTED` is 1.6, not 0.8 |
| A source on three sensors of a clump | 79% at 0.9 | The room waited for the rim's alarm, but a rim of under eight squares raises none | A blind rim counts as alarmed, unless sensors stand close |
| The same, beside a suspect | 79% at 0.99 | The suspect took its share of the district's room with it | The room allows for that |
| The same, among close thermometers | 58% at 0.95 | A suspect raised the alarm only where sensors are not close | It does in any network of up to 128 too |
| A loud event on one sensor | 89% at 0.95 | The district's Leq had the mean gain of a footprint, not its peak | It has the peak in a small outage of spaced sensors |
| A source on a clump that turns unknown | 78% at 0.99 | The district bounded them by its other sensors, with no room | Each that is cut off gets the whole source |

With a source on one to five sensors of a small town, 6 of 40 runs missed before. After, 40 of 40 on fresh seeds hold, for each scope too.
Calm scores are unchanged in the `radio` scenario and a dense town. In clumps 2 km apart they rose by 29% for sensors' PM2.5, and by 41% for districts' PM2.5 and Leq.

## Left open

- One of those six runs still holds 46% at 0.5, and holds from 0.6 up. Two silent sensors stood within 60 m of live ones, which saw most of the source. They get no room.
- A hole that stays while the town steps is covered only if the step is several times the clusters' usual range. Noise that stepped by 14 dB held 11%. Humidity that stepped
  by 14 points held 82%, since its room faded after seven minutes, with only seven of history. Such a hole lies *below* its neighbours, which is not the stated event.
- The widths, and the scores against other methods and on real data, in `docs/accuracy.md` are still those of 0.3.3, and say so.

## Tests

I read the seven replacements in the author's table. Each is as strict about its new rule, and nothing in `tests/estimator` or `tests/replay` is expected to fail.

Three bugs had no test, and now have them in `tests/estimator/test_runs.py`: a full-strength fire in a short run, a front into 60 dark gateways, and noise
(an hour's Leq, windows of a minute, thinned streets). The fire's fails without the room. The others pass without it, so they guard the promise and do not reproduce the old misses.

`test_a_new_cell_that_has_yet_to_inherit_…` did not fail from load. Its site starts at the wall clock's window, and it failed for 67 of 90 such starts: in three of
four the new cell raises a twin, which has been listed as open since 92309a5. The alerts' tester took it over.
