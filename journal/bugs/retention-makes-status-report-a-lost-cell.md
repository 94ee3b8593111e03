# A restart reported lost data in a cell that retention had emptied

- **Found by:** A model tester, after 0.4.0.dev3.
- **How it showed:** After a plain restart, `status` said that an ended cell's data may be lost, and exited 1.
- **Cause:** A replica with no window took itself for blank, and its peers took the deletion for a disk that had gone back.
- **Fix:** A window that retention deletes is no sign of a loss, and a cell that has only such windows is never blank.
- **Test:** `tests/replication/test_recovery.py::test_replicas_whose_every_window_has_expired_have_lost_nothing`.
- **Script:** `retention-makes-status-report-a-lost-cell.py`
