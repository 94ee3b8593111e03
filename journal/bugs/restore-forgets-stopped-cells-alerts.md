# A restore of all nodes forgot the alerts of stopped cells

- **Found by:** The whole simulation, seed 9106 with only `fast-clock-one-down`, `restore-all`, `long-outage` and `second-restarts`.
- **How it showed:** A `dark` alert that had ended before the backup was no longer listed.
- **Cause:** No block holds such an alert, and backups left out the file that does.
- **Fix:** `backup` and `restore` copy `stoppages.json`.
- **Cost:** None.
- **Test:** `tests/alerts/test_stoppages.py::test_a_backup_keeps_the_alerts_of_stopped_cells`.
