# One sensor's calibration let every other's bound pass the kind's range

- **Found by:** A model tester, on the first fix.
- **How it showed:** Uncalibrated hygrometers were estimated above their ceiling.
- **Cause:** The limits were widened for the whole configuration.
- **Fix:** Each mean is clipped to its own sensor's range, and a block's limits widen only for calibrated rows that have
  a bound. While one has, others' bounds can still reach its limit.
- **Test:** `tests/publisher/test_views.py::test_a_calibration_moves_the_limits_only_while_its_sensor_has_a_bound`.
- **Script:** `one-calibration-lifts-all-bounds-past-range.py`
