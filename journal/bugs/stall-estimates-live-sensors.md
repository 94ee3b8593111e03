# After a stall, nodes estimated sensors whose reports were waiting

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** With 2 s windows and a pause of 12 s, the oldest windows were first published without their
  readings.
- **Cause:** A window's time ran out during the stall, so it was built before any socket was read. Nodes also put off as
  backlog any report that was over two windows old.
- **Fix:** If a break took nearly all of a window's time, gateways still get 3.5 s to reconnect. A report is live for as
  long as its window is.
- **Test:**
  `tests/replication/test_stalls.py::test_reports_that_waited_through_a_stall_of_all_replicas_are_in_the_first_blocks`.
- **Script:** `stall-estimates-live-sensors.py`
