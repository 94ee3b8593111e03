# Three emptied replicas beside a spare of the last release used their versions again

- **Found by:** A model tester, checking the fix for emptied replicas beside a spare.
- **How it showed:** The spare ran 0.4.0.dev3, and the replicas came back on empty disks with this release. Windows that readers had
  seen at version 2 came back at version 1.
- **Cause:** A node learns that it was emptied from the names that its peers keep. The release keeps none, which read as "has not run".
- **Fix:** A sound peer that sends no names counts as naming every node.
- **Cost:** If all three replicas of a cell first start beside such a peer, the cell's earlier windows get a floor that they did not need.
- **Test:** `tests/node/test_start_read.py::test_emptied_nodes_remember_it_beside_nodes_of_a_release_that_names_nobody`.
  On real processes it failed once before the fix, and passed once after it.
