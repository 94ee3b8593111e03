# Smoke at two live sensors lifted the lower bounds of all the silent ones around

- **Found by:** A model, in the control run of a tester's script, on 0.3.0 and 0.3.1.
- **How it showed:** Two sensors amid 18 silent ones read 1,000 µg/m³. Their district's truth was 112, and its lower bound
  about 290, which opened a severe alert. 95% bounds held 72%.
- **Cause:** Kriging spread the rise over the hole, and the lower side allowed for only a part of it not being real.
- **Fix:** That of [the sunrise](sunrise-in-an-outage-breaks-coverage.md): the two stand as far from their neighbours as
  the silent ones may. It never takes a district below what its live sensors alone make it, so those still open an alert.
  At 0.8 two witnesses were too few for a quantile. There the bound reaches [both sides of the edge](sharp-edged-patch-breaks-coverage.md).
- **Test:**
  `tests/estimator/test_witnesses.py::test_smoke_at_two_live_sensors_amid_silent_ones_does_not_lift_the_lower_bounds`.
