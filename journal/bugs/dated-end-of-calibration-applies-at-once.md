# A dated return to gain 1 ended the present calibration at once

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Exact results were published uncalibrated a day early.
- **Cause:** The list's reader dropped the row as no correction, before it was merged with the earlier ones.
- **Fix:** A row with a date is kept.
- **Test:** `tests/recording/test_sensors.py::test_a_dated_end_of_a_calibration_is_kept`.
- **Script:** `dated-end-of-calibration-applies-at-once.py`
