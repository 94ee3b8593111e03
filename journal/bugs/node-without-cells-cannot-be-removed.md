# A node that had never held a cell could not be removed

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** After it was retired and switched off, `status` was never healthy again.
- **Cause:** A node counted as gone only once it had handed a cell over.
- **Fix:** A retired node with no cell is gone at once.
- **Test:** `test_a_retired_node_that_never_held_a_cell_is_gone_at_once`.
- **Script:** `node-without-cells-cannot-be-removed.py`
