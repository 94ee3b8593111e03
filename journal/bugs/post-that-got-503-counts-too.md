# After failed syncs, posts that got 503 were filed from the log

- **Found by:** A model tester.
- **How it showed:** With `fsync` failing for 12 s, one undated post and its repeats counted 13 times.
- **Cause:** The refused post's record stayed in the message log, which is filed again after a failed sync or a restart.
- **Fix:** The record is overwritten with zeros, which needs no room and no new format. No further undated post is confirmed until a sync has covered that. A file with such a record still waiting for its sync is not replayed.
- **Cost:** One more sync for the first undated post after a failure. If the disk takes the record, never takes the zeros, and the gateway restarts, the record is filed.
- **Test:** `tests/gateway/test_bad_disks.py`: `test_posts_that_got_503_for_a_failed_sync_are_not_filed_from_the_log`.
- **Script:** `post-that-got-503-counts-too.py`.
