# One sensor's calibration let every other's bound pass the kind's range

- **Found by:** A model tester, on the first fix.
- **How it showed:** Uncalibrated hygrometers were estimated above their ceiling.
- **Cause:** The limits were widened for the whole configuration.
- **Fix:** Each mean is clipped to its own sensor's range, and a block's limits widen only for calibrated rows that have
  a bound. While one has, others' bounds can still reach its limit.
- **Still open:** That rest. Such a bound is too wide, and never too narrow. A range for each row needs a new block format,
  which released clients could not read. Clipping by the configuration when a block is read would change stored results
  under their versions. Capping each row's curve is exact only at its six confidences: with 104 at 0.9, and 110 capped to
  105 at 0.95, the bound at 0.92 ends at 104.4, and misses a sensor that sits at its ceiling.
- **Test:** `tests/publisher/test_views.py::test_a_calibrated_sensors_bound_does_not_let_the_others_pass_the_range`, an
  expected failure, and
  `tests/publisher/test_views.py::test_a_calibration_moves_the_limits_only_while_its_sensor_has_a_bound`.
- **Script:** `one-calibration-lifts-all-bounds-past-range.py`
