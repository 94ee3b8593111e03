# Sensors that fail to zero in a fire clear its alert

- **Found by:** A model tester.
- **How it showed:** In `sensors-that-drop-to-zero-clear-an-alert.py`, which passed at 3e6476cb.
- **Cause:** By the code, the fire's skirt vouched for the zeros.
- **Fix:** Every all-clear rests on one test of sound readings (8961c8ad).
- **Test:** `tests/alerts/test_all_clears.py::test_sensors_that_fail_to_zero_in_a_small_fire_hold_its_alert`.
