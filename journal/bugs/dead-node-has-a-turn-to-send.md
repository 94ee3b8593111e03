# A dead node's turn made all-clears late

- **Found by:** A run under faults.
- **How it showed:** Three came a second late when a node died just after a close (`chaos --gateways 800 --cells 3 --seed
  14003`).
- **Cause:** Each replica waited for every earlier one's turn.
- **Fix:** One that does not answer has none. That seed has since passed, but did not meet this case.
- **Cost:** A question to the earlier replicas for each new message.
- **Test:** `tests/alerts/test_returns.py::test_a_dead_replica_has_no_turn_to_send`.
