# A node that restarted on an old disk estimated acknowledged reports

- **Found by:** The history check of 0.2.0.
- **How it showed:** Once in `vicinal chaos` with 800 gateways: 32,775 sensors were first estimated, though their
  reports were acknowledged 0.5 s after the close.
- **Cause:** Not established. The first replica had restarted 4 s before the close, and may have taken the few gateways
  that it had heard for all.
- **Fix:** No first block now goes without a gateway until a majority has been found to lack its report, and a replica
  that may have lost reports gives no such answer. The run was not repeated, and the test has not been seen to fail on
  0.2.0.
- **Test:**
  `tests/replication/test_stalls.py::test_a_first_replica_that_returns_on_an_old_disk_estimates_no_acknowledged_report`.
