# A drift of the nodes' clocks made right gateways withhold

- **Found by:** A model tester, on the first fix of the gateways' clocks.
- **How it showed:** The nodes drifted 7 s together. The whole city became unknown, and most of it stayed so after they
  were set.
- **Cause:** Each gateway took the drift for its own.
- **Fix:** Receipts carry the time of most gateways, if three or more agree. A gateway that has kept that time keeps its
  proof. If an error ends suddenly with no jump of its own, all that it withheld for it is sent as it was dated.
- **What is left:** With fewer than three gateways nothing tells which side drifts, so they withhold until one side is
  set.
- **Test:** `tests/gateway/test_proof.py::test_a_drift_of_the_nodes_moves_and_strands_no_reading_once_they_are_set`.
- **Expected failure:** `tests/gateway/test_proof.py::test_a_right_clock_keeps_sending_while_the_nodes_drift`.
- **Script:** `nodes-drift-strands-right-gateways-readings.py`
- **Why the rest cannot be fixed:** See [the argument](../checks/clocks-that-look-alike.md).
