# A patch that stepped while most of it was silent broke the promise about bounds

- **Found by:** A model tester saw it once on 0.2.0, and a model reproduced it on 0.3.0.
- **How it showed:** One district's PM2.5 stepped by 25 µg/m³, with no change beyond its border, while 60% of its gateways
  were silent. In outages of two minutes, 6 of 12 runs missed, and the worst held 57%.
- **Cause:** Kriging blends the live sensors on both sides of the edge. Nothing says on which side a silent one lies.
- **Fix:** That of [the sunrise](sunrise-in-an-outage-breaks-coverage.md). A dark cluster may have strayed as far as the
  twelve nearest live ones have. All 12 runs now keep the promise at 0.9 and 0.95.
- **Attempts that failed:** Making each bound reach as far as any live cluster beside it had moved mended one of the six
  runs. Witnesses from the whole cell, or the nearest twenty, were mostly outside the patch.
- **Found again:** With the patch live only on its far side, bounds held 69% at 0.8, or 33% at 0.95 in a patch of four
  gateways. A quantile of the witnesses ignores a side that few of them show, yet all of an outage can lie on it.
- **Second fix:** `intervals.edges`. Once the changes of the 40 nearest live clusters range 4 to 8 times as widely as before
  the outage, bounds at every confidence reach to the lowest and highest of them. It does not use districts. In 63 new towns
  of three kinds, a district, disc or half-plane stepped with 50% to 75% of it silent. Runs that missed at any of 0.5, 0.8,
  0.95 and 0.99 fell from 38 to 2. With 24 clusters in place of 40, four more towns of an earlier 42 missed. Applied
  before rows share their curves, it narrowed 0.5% of the offsets by over a tenth, so it is applied after.
- **Cost, at `5c1b16d`:** With 60 of 800 gateways silent (`synth-substation-800-30-920042`), it took 5 ms of the estimator's
  89 ms a window, and nothing was unknown. In the 36 runs of `benchmarks.alerts.levels --seeds 2000-2005`, each had the same
  missed and false minutes, and as many alerts and all-clears, as on 0.3.2. Of 9,500 minutes, 27 more were undecided.
- **Cost beside a sudden plume:** The rule cannot tell a steep slope from an edge. In a calm made-up town, a smooth plume took
  a half-silent district to 101 µg/m³ in 40 s. Its 95% lower bound was 50 in place of 76, which leaves a warning short of an
  alert. With smoke of 200 µg/m³ next door, a clean district's upper bound was 127 in place of 27, which would hold an
  all-clear. The fix stays, since coverage comes first and means do not move. [A far edge](far-edge-holds-back-alert.md)
  no longer counts.
- **Open after that:** Where all of the patch is silent, the live sensors read just what they would if it had moved with them, so
  only a bound that never trusts its neighbours could hold. Nor does it help if the patch's live part lies beyond the 40
  nearest clusters, or its step is under some eight times the usual range of changes, or the history lacks the time just
  before the outage. The two towns that still missed had 144 gateways of noise, and the worse held 85% at 0.95.
- **Test:** `tests/estimator/test_room.py::test_bounds_hold_when_a_sharp_edged_patch_steps_and_is_mostly_silent`,
  `tests/estimator/test_room.py::test_bounds_hold_when_such_a_patch_is_live_only_on_its_far_side` and
  `tests/estimator/test_edges.py::test_bounds_hold_when_a_patch_that_follows_no_border_steps`.
- **Closed:** The whole rim of a hole counts, and after a step all around, bounds reach back to the last level: see [the journal](../estimator-room.md).
  `tests/estimator/test_room.py::test_bounds_hold_when_all_but_a_wholly_silent_patch_steps` and
  `tests/estimator/test_edges.py::test_bounds_hold_when_a_wide_patch_is_live_only_in_its_far_corner` pass.
