# After a crash, a refused reading was in `uncounted.csv` twice

- **Found by:** A model tester.
- **How it showed:** A gateway was killed after it had kept a conflicting reading. Its next start added the same row.
- **Cause:** The log is filed again at a start, and the file was always appended to.
- **Fix:** A row that the file has is not added again.
- **Cost:** The file is read once, when it is first needed.
- **Test:** `tests/gateway/test_edits.py::test_a_refused_reading_is_kept_once_though_the_log_is_filed_again`.
- **Script:** `crash-writes-uncounted-readings-twice.py`.
