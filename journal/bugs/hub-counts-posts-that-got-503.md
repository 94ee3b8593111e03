# A hub counted posts that had got 503

- **Found by:** A model, which looked on hubs for a gateway's mistake.
- **How it showed:** With `fsync` failing, a refused commit was in the log once that was opened again. Posts that were already saved, and waited for the twin, also got 503 when a later commit failed.
- **Cause:** SQLite leaves a commit whose sync failed in its write-ahead file. The hub refused all unanswered posts alike.
- **Fix:** An idle write takes the failed commit's place. A saved post with neither a time nor a key gets 202, on one disk.
- **Test:** `tests/hub/test_log.py`: `test_a_commit_whose_sync_failed_is_not_in_the_log_when_that_is_opened_again`, and the last test of `test_values.py`.
