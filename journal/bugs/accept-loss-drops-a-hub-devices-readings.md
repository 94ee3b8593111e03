# `apply --accept-loss` dropped the readings of a hub's device

- **Found by:** A model tester.
- **How it showed:** `uncounted.csv` had 0 of 20 readings of a device that only the lost list had.
- **Cause:** They were counted as a loss and settled, and the log has only a hash of each id.
- **Fix:** They are exported first. The hub saves the ids that a new list lacks.
- **Test:** `tests/hub/test_holding.py`: `test_readings_of_a_device_that_the_newer_list_lacks…`.
