# Nodes vouched for a stale time, and gateways deleted their backlog

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Nodes and a gateway booted 30 minutes behind. The gateway dropped 16 undelivered reports, and new
  readings were published under the old time.
- **Cause:** Receipts carried a time that the nodes would not publish by. A newly proved gateway deleted whatever seemed
  to be of the future.
- **Fix:** A node that has no witnessed time notes the gateway's clock and answers 503. Gateways delete nothing for its
  date: they keep back only what lies in a retraction that a receipt names.
- **Test:** `tests/replication/test_clock.py::test_nodes_that_boot_with_a_stale_time_vouch_for_none`,
  `tests/gateway/test_proof.py::test_reports_that_seem_to_be_of_the_future_are_kept_and_sent_unless_the_nodes_retracted_them`.
- **Script:** `stale-boot-clocks-make-gateways-drop-backlog.py`
