# `/readyz` succeeded on a cut-off node that held no cell

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Its reads were 503, so a load balancer would have sent it requests that it could not answer.
- **Cause:** The probe checked an empty list of cells.
- **Fix:** Such a node must read the plan's first cell from its peers.
- **Test:** `tests/client/test_survey.py::test_a_node_with_no_cell_is_not_ready_while_it_cannot_read`.
- **Script:** `readyz-succeeds-on-a-cut-off-node.py`
