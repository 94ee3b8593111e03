# A power cut in a recut stops publishing until the third node is back (open)

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Two of three nodes return with fences and no decision, and publish nothing from the recut's first
  window.
- **Cause:** They would hold the same if one of them had accepted the plan with the third, which then published under
  it, and had come back on an older disk. Lifting the fences would then give one window two values.
- **Fix:** None. Any protocol has a last write after which the recut holds. A pair of which one missed that write and
  the other forgot it cannot tell whether it was made, so either it waits or a single old disk can fork history.
- **Attempts that failed:** On paper: needing all three to accept, so that a pair with no accept may drop the plan. That
  would pass the script, which strikes just after the fences, but a pair that holds an accept must then wait, even after
  one node's death. [Others](../changing-plans.md) only move the wait too.
- **Test:**
  `tests/replication/test_reconfiguration.py::test_two_nodes_that_return_from_a_power_cut_in_a_recut_lift_their_fences`,
  an expected failure.
- **Script:** `blackout-in-recut-stops-publishing.py`
