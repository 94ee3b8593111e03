# Under radio loss, a faster sensor's windows were exact without a reading

- **Found by:** A model tester, on unreleased 0.3.0.
- **How it showed:** 37 of about 220 such windows were exact.
- **Cause:** The cadence was learned anew from three windows, in which a few losses hid the rhythm.
- **Fix:** It is judged from the last 64 gaps, and given up only after ten that average a period.
- **Test:**
  `tests/gateway/test_completeness.py::test_a_faster_sensor_that_loses_readings_is_bounded_and_never_exact_without_them`.
- **Script:** `radio-loss-makes-fast-sensors-exact.py`
