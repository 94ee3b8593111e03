# A passing read error stranded a gateway's backlog

- **Found by:** A model tester.
- **How it showed:** After 4 s of read errors, 30 confirmed windows were never sent, and the backlog read 0.
- **Cause:** A spool file that could not be read was cached as an empty one.
- **Fix:** A failed read caches nothing and is tried again. `status` is unhealthy meanwhile.
- **Cost:** None.
- **Test:** `tests/gateway/test_disk_faults.py`, which fails each disk call in turn.
- **Script:** `passing-read-error-strands-the-backlog.py`.
