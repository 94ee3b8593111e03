# A handover brought an old retraction to new nodes, which erased real windows

- **Found by:** A model tester, on 0.3.2 before its release. 0.3.1 has it too.
- **How it showed:** A leap was retracted, and the site later moved to all new nodes. They published the retracted
  windows as version 1 again. A handover then gave them the retraction, and a dead gateway's six exact windows became
  unknown.
- **Cause:** Retractions travelled only between nodes that share a cell.
- **Fix:** A node that has no window yet takes the whole timeline from any peer, and starts again if that has a
  retraction. Nodes that published under 0.3.1 without one are not mended.
- **Test:**
  `tests/node/test_member.py::test_only_a_node_with_no_window_takes_the_retractions_of_nodes_that_share_no_cell`
- **Scripts:** `hand-over-after-a-leap-erases-real-windows.py`, `new-nodes-after-a-leap-reuse-versions.py`
