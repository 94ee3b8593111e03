# A patch that stepped while most of it was silent broke the promise about bounds

- **Found by:** A model tester saw it once on 0.2.0, and a model reproduced it on 0.3.0.
- **How it showed:** One district's PM2.5 stepped by 25 µg/m³, with no change beyond its border, while 60% of its gateways
  were silent. In outages of two minutes, 6 of 12 runs missed, and the worst held 57%.
- **Cause:** Kriging blends the live sensors on both sides of the edge. Nothing says on which side a silent one lies.
- **Fix:** That of [the sunrise](sunrise-in-an-outage-breaks-coverage.md). A dark cluster may have strayed as far as the
  twelve nearest live ones have. All 12 runs now keep the promise at 0.9 and 0.95.
- **Attempts that failed:** Making each bound reach as far as any live cluster beside it had moved mended one of the six
  runs. Witnesses from the whole cell, or the nearest twenty, were mostly outside the patch.
- **Still open:** Two of those runs hold 76% at 0.8, and one of them 95% at 0.99. And where all of the patch is silent, the
  live sensors read just what they would if it had moved with them, so only a bound that never trusts its neighbours
  could hold.
- **Test:** `tests/estimator/test_room.py::test_bounds_hold_when_a_sharp_edged_patch_steps_and_is_mostly_silent`, and
  `tests/estimator/test_room.py::test_bounds_hold_when_all_but_a_wholly_silent_patch_steps`, an expected failure.
- **Expected failure:** `tests/estimator/test_room.py::test_bounds_hold_when_such_a_patch_is_live_only_on_its_far_side`.
  With 9 of its 16 gateways silent, it holds 69% at 0.8 and 96% at 0.99. A patch of four gateways, with two silent, holds
  33% at 0.95.
