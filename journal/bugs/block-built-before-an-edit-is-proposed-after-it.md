# A block that was built before a node fetched an edit was published after it

- **Found by:** A model, checking the fix for [an empty disk](empty-disk-joins-a-node-that-missed-an-edit.md).
- **How it showed:** In one run of three, one window was still exact without its offset once the node with the edit was back.
- **Cause:** The node that had missed the edit built a block, fetched the edit, and only then asked for promises. Peers refuse
  a node that lacks an edit, and it no longer did.
- **Fix:** With the promises in hand, a node drops a first block if its window's configuration has changed since the build
  began, and builds it again.
- **Test:** `tests/node/test_emptied.py::test_a_block_that_was_built_before_the_edit_was_fetched_is_not_published`
