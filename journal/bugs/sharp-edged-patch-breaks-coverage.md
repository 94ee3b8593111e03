# A patch that steps while most of it is silent breaks the promise about bounds (open)

- **Found by:** A model tester saw it once on 0.2.0, and a model reproduced it on 0.3.0.
- **How it showed:** One district's PM2.5 stepped by 25 µg/m³, with no change beyond its border, while 60% of its gateways
  were silent. In outages of two minutes, 6 of 12 runs missed, and the worst held 57%. Steps of the whole town held, and
  so did steps on one side of a straight line.
- **Cause:** Kriging blends the live sensors on both sides of the edge. Nothing says on which side a silent one lies.
- **Attempt that failed:** Each bound was made to reach as far as any live cluster beside it had moved. That mended one
  of the six runs, and made bounds up to four times as wide in those that held. Where it failed, screening had often
  called the live sensors inside the patch suspect.
- **Test:** `tests/estimator/test_room.py::test_bounds_hold_when_a_sharp_edged_patch_steps_and_is_mostly_silent`, an
  expected failure.
