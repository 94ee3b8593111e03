# A power cut in a recut stops publishing until the third node is back (open)

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Two of three nodes return with fences and no decision, and publish nothing from the recut's first
  window.
- **Cause:** They would hold the same if one of them had accepted the plan with the third, which then published under
  it, and had come back on an older disk. Lifting the fences would then give one window two values.
- **Fix:** None. Any protocol has a last write after which the recut holds. A pair of which one missed that write and
  the other forgot it cannot tell whether it was made, so either it waits or a single old disk can fork history.
- **Attempts that failed:** Two, in `verification/model/recut.pml`. If a restarted pair with no accept drops the recut,
  Spin finds both outcomes for one attempt (rule 161). If a recut needs all three to accept it, a pair with one accept
  still cannot drop it (162), nor finish it without the third. That would pass the script, which strikes just after the
  fences, but the wait would begin one message later, and follow a single death too. [Others](../changing-plans.md)
  only move it as well.
- **Test:**
  `tests/replication/test_reconfiguration.py::test_two_nodes_that_return_from_a_power_cut_in_a_recut_keep_their_fences`,
  which asserts the wait. [A second model checked the argument](../checks/one-down-one-restarted.md).
- **Script:** `blackout-in-recut-stops-publishing.py`
