# Estimates were clipped to a range that calibrated readings passed

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Humidity was bounded by [104.84, 105.00], and its exact result was 105.72.
- **Cause:** Readings were calibrated, but the limits were not.
- **Fix:** A block's limits take in the calibrated range of each row that has a bound.
- **Test:** `tests/node/test_publishers.py::test_a_calibration_takes_the_range_with_it`.
- **Script:** `calibration-past-range-breaks-bounds.py`
