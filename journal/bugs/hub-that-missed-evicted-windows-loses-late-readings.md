# A hub that had missed evicted windows confirmed late readings that never counted

- **Found by:** A model tester.
- **How it showed:** Readings of 10 and 90 both got 202, and the window stayed at 10.
- **Cause:** Only a hub with an empty log took its twin's floor.
- **Fix:** The log notes the last serial that it has evicted. A twin whose cursor is before that is sent the floor, and refuses those windows. One that has them all is not.
- **Cost:** A twin of 0.4.0.dev3 always sends its floor, so that is taken during an upgrade.
- **Test:** `tests/hub/test_values.py`: `test_a_hub_refuses_late_readings_only_for_evicted_windows_that_it_has_missed`.
- **Script:** `hub-that-missed-evicted-windows-loses-late-readings.py`.
