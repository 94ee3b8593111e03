# A new device with a new calibration got estimates at a level that it never had

- **Found by:** A model tester, on the first fix.
- **How it showed:** In a later outage, bounds held 65%.
- **Cause:** The past was converted as if the old device had gone on, and the first reading ended the doubt.
- **Fix:** A converted past serves only until the sensor is heard, and is then dropped.
- **Test:**
  `tests/estimator/test_grounds.py::test_bounds_hold_after_a_calibration_whether_or_not_it_stands_for_a_new_device`.
- **Script:** `swapped-devices-get-estimates-at-a-false-level.py`
