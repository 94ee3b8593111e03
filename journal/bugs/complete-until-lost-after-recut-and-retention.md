# `complete_until` was lost once retention had deleted an ended cell

- **Found by:** A model tester.
- **How it showed:** `vicinal sql` said for good that the archive was not complete for any time.
- **Cause:** A cell with no spans waited for all its windows.
- **Fix:** Nothing before retention's floor is waited for.
- **Cost:** None.
- **Test:** `tests/archive/test_progress.py::test_a_cell_whose_last_span_retention_has_deleted_waits_for_nothing`.
- **Script:** `complete-until-lost-after-recut-and-retention.py`.
