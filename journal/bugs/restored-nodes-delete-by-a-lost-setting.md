# Restored nodes deleted by a period that had been lengthened

- **Found by:** A model developer, while writing the seeded test of settings.
- **How it showed:** With all nodes and the folder restored, the backup's `window_days` or `retention_days` deleted
  history that only the archive had.
- **Cause:** The change that lengthened it was lost with the disks.
- **Fix:** Each store has `kept.json`, with the latest decision on both. A node deletes nothing until it has read one, and
  goes by a later decision that its chain lacks. Windows that have expired, but are not yet deleted, also come back if the
  period is lengthened.
- **First attempt:** It left out `hot_days`, forgot a lost decision at a move (both seed 61), and let a scheduled change
  overrule it early (seed 48). The second did not note a scheduled longer period over a lost shorter one (seed 40).
- **Cost:** A node that starts while every store is down applies no retention until one answers.
- **Test:** `tests/archive/test_latest_word.py`, and
  `test_restored_nodes_do_not_delete_by_a_period_that_a_lost_change_lengthened` in `tests/archive/test_keeping.py`.
