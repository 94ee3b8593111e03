# With short windows, retries of live reports kept the nodes busy

- **Found by:** A model, on 0.3.0, as it looked for the reason why `tests/gateway/test_border.py` failed on busy cores.
- **How it showed:** With two cells cut apart and windows of a second, each gateway on their border made 40 requests a
  second. Six nodes took a whole core to refuse five gateways. On shared cores their publishing workers, which have a
  lower priority, did not finish loading within a minute.
- **Cause:** A report is live for 12 s, and each had its own back-off and asked every replica.
- **Fix:** While live reports fail, only the newest is tried again, and its back-off counts the older ones as failures.
  Those follow when it gets through. The same nodes take 0.4 of a core. The test of the border is unchanged.
- **Test:** `tests/gateway/test_service.py::test_while_the_nodes_store_nothing_only_the_newest_live_report_is_tried_again`.
