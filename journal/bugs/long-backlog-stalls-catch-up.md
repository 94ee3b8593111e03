# A long backlog kept a restarted node from catching up

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** It had not caught up after 202 s, though it held every waiting report.
- **Cause:** It fetched each open window from each peer, one call each, and began again after any failure.
- **Fix:** It compares a digest of each window's ids, and fetches those that differ in pages.
- **Test:** `tests/replication/test_backlog.py::test_a_replica_on_an_empty_disk_fetches_a_long_backlog_in_pages`.
- **Script:** `long-backlog-stalls-catch-up.py`
