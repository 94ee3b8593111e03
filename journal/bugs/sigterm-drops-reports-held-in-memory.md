# SIGTERM discarded the reports that a full disk had left in memory

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Room was made and the gateway restarted at once. 19 of 19 windows were lost.
- **Cause:** They were written only by a chore, every 30 s.
- **Fix:** They are also written before each new report, and at a stop.
- **Test:** `tests/gateway/test_full_disk.py::test_a_stop_writes_the_reports_that_a_full_disk_left_in_memory`.
- **Script:** `sigterm-drops-reports-held-in-memory.py`
