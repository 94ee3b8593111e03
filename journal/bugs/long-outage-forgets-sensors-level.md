# An outage of over 16,384 windows forgot a sensor's level

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** After 45 hours, a dead gateway's estimates moved to the town's level, and no bound held.
- **Cause:** The history dropped its oldest block, which was the last to hold those sensors.
- **Fix:** Their level is carried into the next block. Their variance then grows toward the spread between places.
- **Test:** `tests/estimator/test_grounds.py::test_a_sensors_level_outlasts_the_history`.
- **Script:** `long-outage-forgets-sensors-level.py`
