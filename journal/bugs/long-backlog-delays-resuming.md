# A long backlog delayed publishing after a restart

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** With a month of one gateway's reports waiting, restarted nodes took 84 s to publish.
- **Cause:** A replica read every waiting window's reports, one call each, before it booted.
- **Fix:** It loads only their ids, in one query. Backfill considers the thousand windows that have waited longest, and
  the fresh ones.
- **Test:**
  `tests/replication/test_backlog.py::test_restarted_replicas_publish_and_catch_up_without_reading_their_backlog`.
- **Script:** `long-backlog-delays-resuming.py`
