# One extra reading shifted all later windows of a steady sensor

- **Found by:** A model tester, on unreleased 0.3.0.
- **How it showed:** A sensor that reads just before each window's end was exact with the value of the window before,
  for good.
- **Cause:** The extra reading filled a window, so the tick moved on and filled the next, and so on.
- **Fix:** A tick is not moved if the one before it stayed, if it is out of step with its sensor, or if four in a row
  come steadily early.
- **Test:** `tests/gateway/test_completeness.py::test_one_extra_reading_does_not_shift_a_steady_sensor_for_good`.
- **Script:** `one-extra-reading-shifts-all-later-windows.py`
