# The client gave up on one node's 503 `damaged`

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** Every method raised `Damaged`, though two nodes could answer.
- **Cause:** The client asked another node only for `Unavailable`.
- **Fix:** Any status from 500 up is `Unavailable` to the client.
- **Test:** `tests/client/test_half_failed_nodes.py::test_every_method_leaves_a_node_that_runs_and_cannot_answer`.
- **Script:** `client-gives-up-on-a-damaged-node.py`
