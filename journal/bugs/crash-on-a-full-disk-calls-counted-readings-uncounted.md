# After a crash on a full disk, counted readings are in `uncounted.csv`

- **Found by:** A model tester.
- **How it showed:** The disk was full for 35 s, and the gateway was killed. After its start the file had over 1,200 rows, some of exact
  windows, and `status` exited 1. No release had it.
- **Cause:** [a fix for lost readings](restart-after-failed-disk-loses-rest-of-window.md) marks windows as forgotten while their
  messages are still in the log. A start files those again, and refuses them.
- **Fix:** Each mark says how far the log's files have been filed, by length and checksum, unless a forgotten window has
  readings that are still undelivered. A start takes those messages' readings of forgotten windows for repeats. In doubt it
  still lists them.
- **Cost:** About ten bytes a mark.
- **Test:** `test_a_crash_on_a_full_disk_calls_no_counted_reading_uncounted` and the next test in
  `tests/gateway/test_full_disk.py`.
- **Script:** `restart-on-a-full-disk-calls-counted-readings-uncounted.py`.
