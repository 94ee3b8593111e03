# The client waited 90 s on a node whose read worker was stuck

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** With that child paused, a district's history took 90.8 s at a `timeout_s` of 10.
- **Cause:** A job had no deadline under 600 s, and the client waits for a node whose `/healthz` answers.
- **Fix:** A child that has a job and uses no processor time for 3 s is ended. The read gets 503, and the next job starts a new
  child.
- **Cost:** A read that waits 3 s for one disk operation is refused.
- **Test:** `tests/client/test_half_failed_nodes.py::test_it_leaves_a_node_whose_worker_is_stuck_and_that_node_recovers`.
- **Script:** `client-waits-90-s-on-a-stuck-worker.py`
