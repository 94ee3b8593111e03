# A cut-off node answered that there were no outages and no gaps

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** `/v1/outages` and `/v1/gaps` gave 200 and empty lists, so the client asked no other node.
- **Cause:** These two routes passed over every cell that could not be confirmed.
- **Fix:** They answer 503 if no cell can be confirmed.
- **Test:** `tests/client/test_half_failed_nodes.py::test_every_method_leaves_a_node_that_runs_and_cannot_answer`.
- **Script:** `client-takes-no-outages-from-a-cut-off-node.py`
