# After `apply --lost`, the heir still waited for the lost node

- **Found by:** A model tester, on 0.4.0.dev1.
- **How it showed:** The command exited 0, and history got 503 until it was given again.
- **Cause:** The chain did not record the loss, so the next move made the node a source.
- **Fix:** `Pool.lost` records it, and no catch-up waits for such a node, as a source or as a peer. The command refuses to
  give up a cell's second copy, which could send versions back.
- **Cost:** It needs level 3.
- **Test:**
  `tests/replication/test_healing_simulation.py::test_a_node_that_is_given_up_before_its_replacement_is_waited_for_by_nobody`
- **Script:** `apply-lost-still-waits-for-the-lost-node.py`
