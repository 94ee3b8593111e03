# The order to resend was forgotten at a restart

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** A gateway that was away during a rollback and a rolling restart never resent its 6 windows.
- **Cause:** The period was only in memory.
- **Fix:** A node keeps its periods on disk, and receipts carry them in turn. One period over them all would make every
  outage resend every spool.
- **Test:** `tests/node/test_resends.py::test_orders_outlast_restarts_and_take_turns_without_covering_the_time_between`.
- **Script:** `resend-order-lost-at-restart.py`
