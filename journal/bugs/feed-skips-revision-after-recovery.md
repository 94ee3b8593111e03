# The feed skipped revisions that were made at a recovery

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** A reader had subscribed with one node down and another restarted. Older windows that were revised
  before it resumed never came.
- **Cause:** Its cursor said nothing of the windows that could not be confirmed, and took their state at the next
  connection as had.
- **Fix:** The cursor takes their state from what a replica has committed. If none can say, every revised window within
  reach is owed, and the last 360.
- **Test:** `tests/api/test_degraded.py::test_a_fresh_feed_is_owed_what_is_revised_before_it_resumes`.
- **Script:** `feed-skips-revision-after-recovery.py`
