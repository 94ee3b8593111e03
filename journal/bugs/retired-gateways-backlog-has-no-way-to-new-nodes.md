# A retired gateway's backlog had no way to new nodes

- **Found by:** A model tester, on unreleased 0.3.0.
- **How it showed:** The gateway was retired with a backlog, and its nodes were replaced. Even a fresh bundle named only
  the old ones.
- **Cause:** `apply` and the nodes brought only listed gateways up to date.
- **Fix:** Both now give a retired gateway the first cell's nodes, which pass reports on to any cell.
- **Test:** `tests/gateway/test_terms.py::test_a_retired_gateway_learns_of_the_nodes_that_replace_its_own`.
- **Script:** `retired-gateways-backlog-has-no-way-to-new-nodes.py`
