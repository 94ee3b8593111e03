# After a restart, a faster sensor's window was exact on its first readings

- **Found by:** A model tester, on unreleased 0.3.0.
- **How it showed:** With window = period, 10, 40 and 100 gave an exact 25.
- **Cause:** That a sensor is fast was known only in memory, and one or two readings do not show it.
- **Fix:** Cadences are kept in `DATA/rhythms`, and handed to each new list of sensors.
- **Test:** `tests/gateway/test_completeness.py::test_a_sensor_is_still_known_to_be_fast_after_a_restart`.
- **Script:** `restart-makes-fast-sensors-window-exact-too-soon.py`
