# After a crash on a full disk, counted readings are in `uncounted.csv` (open)

- **Found by:** A model tester.
- **How it showed:** The disk was full for 35 s, and the gateway was killed. After its start the file had over 1,200 rows, some of exact
  windows, and `status` exited 1. No release had it.
- **Cause:** By reading: [a fix for lost readings](restart-after-failed-disk-loses-rest-of-window.md) marks windows as forgotten while their
  messages are still in the log. A start files those again, and refuses them.
- **Fix:** None was tried. Each mark could say how far the log had been filed. The earlier fix stays, since the bug that it mends lost readings.
- **Test:** `tests/gateway/test_full_disk.py::test_a_crash_on_a_full_disk_calls_no_counted_reading_uncounted`, an expected failure.
- **Script:** `restart-on-a-full-disk-calls-counted-readings-uncounted.py`.
