# One sensor's calibration let every other's bound pass the kind's range

- **Found by:** A model tester, on the first fix.
- **How it showed:** Uncalibrated hygrometers were estimated above their ceiling.
- **Cause:** The limits were widened for the whole configuration.
- **Fix:** Each mean is clipped to its own sensor's range, and a block's limits widen only for calibrated rows that have
  a bound. While one has, others' bounds can still reach its limit.
- **Still open:** That rest. Such a bound is too wide, and never too narrow. A range for each row needs a new block format.
  Clipping by the configuration when a block is read would change stored results under their versions.
- **Attempt that failed:** Each row that would pass its own range got a curve of its own, which reached the limit one
  confidence early, so that no bound between two confidences became narrower. That passed the test below. But with 359
  silent hygrometers in fog, rounding left 42 bounds just under the ceiling at which their sensors sat, and the block
  grew from 4.7 to 10.1 kB. And an average over a span with gaps still reached 108%, since its room for the gaps is
  clipped only by the blocks' limits.
- **Test:** `tests/publisher/test_views.py::test_a_calibrated_sensors_bound_does_not_let_the_others_pass_the_range`, an
  expected failure, and
  `tests/publisher/test_views.py::test_a_calibration_moves_the_limits_only_while_its_sensor_has_a_bound`.
- **Script:** `one-calibration-lifts-all-bounds-past-range.py`
