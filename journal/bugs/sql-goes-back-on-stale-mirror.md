# SQL went back on a mirror that had missed uploads

- **Found by:** A model tester.
- **How it showed:** It gave version 2, and then version 1 once only the mirror ran. New cells also uploaded nothing while
  the mirror was down. No release had the first.
- **Cause:** The fix for the mirror's outage let revisions go to one store. A new cell's look at the archive needed both.
- **Fix:** Only spans that the archive has nothing of are uploaded without the mirror, and that look no longer holds them
  up.
- **Cost:** Revisions reach SQL only once the mirror is back. A mirror that answers alone gives its own, earlier,
  `complete_until`.
- **Test:** `test_one_stores_outage_is_told_and_holds_up_no_late_data` and
  `test_a_cell_that_the_archive_has_nothing_of_uploads_without_the_mirror` in `tests/archive/test_keeping.py`.
- **Script:** `sql-goes-back-on-stale-mirror.py`, `recut-with-mirror-down-stops-uploads.py`.
