# The rollout probe passed on a disk from before a move

- **Found by:** A model tester.
- **How it showed:** An added node on an empty disk answered 200 with no window fetched.
- **Cause:** By its old chain it held no cell, and so lacked none.
- **Fix:** The probe first confirms that the node has the configuration in force.
- **Cost:** None.
- **Test:** `tests/api/test_ready.py::test_a_node_that_may_not_know_its_cells_holds_up_a_rollout`.
- **Script:** `rollout-probe-passes-on-a-disk-from-before-a-move.py`.
