# A killed node's children went on writing to its folder

- **Found by:** A model, in undoing a change that made the live tests kill a node's children too.
- **How it showed:** After `kill -9`, a busy child wrote to a folder that a test was deleting. The lock was already free, so a new node or
  `restore` could have had that folder. Children write checkpoints, rollups, receipts and the archive. No damage to those was seen.
- **Cause:** A child noticed its parent's end only when its event loop next turned.
- **Fix:** On Linux the kernel kills a child with its parent. A child whose parent died while it was starting does no work.
  Elsewhere, a child still finishes its job first.
- **Cost:** None.
- **Test:** `tests/rpc/test_child.py::test_a_child_that_is_starting_or_busy_does_not_outlive_its_killed_parent`. The live tests kill only the node again.
