# A faster sensor that lost a reading got too narrow a bound

- **Found by:** A model tester, on unreleased 0.3.0.
- **How it showed:** With two or three readings a window and 15% loss, 95% bounds held 55% of the time.
- **Cause:** The error came from the spread of that window's readings alone, and one reading has none.
- **Fix:** It comes from the sensor's spread over about twenty windows, with a wide prior while those are few.
- **Test:**
  `tests/gateway/test_completeness.py::test_a_faster_sensor_that_loses_readings_is_bounded_and_never_exact_without_them`.
- **Script:** `lossy-fast-sensors-get-narrow-bounds.py`
