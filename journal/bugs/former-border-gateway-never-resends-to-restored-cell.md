# A gateway that had left a cell never resent to it

- **Found by:** A model tester, on 0.3.1.
- **How it showed:** An edit retired a gateway's only sensor in a cell on other nodes, which were then restored. That
  sensor's acknowledged windows stayed estimated.
- **Cause:** A node passed on the outages of only those cells that had the gateway in the present window.
- **Fix:** It does so for every cell that has had it within `lateness_days`.
- **Test:**
  `tests/node/test_routing_table.py::test_a_gateway_that_has_left_a_cell_on_other_nodes_is_still_told_of_their_outages`
- **Script:** `former-border-gateway-never-resends-to-restored-cell.py`
