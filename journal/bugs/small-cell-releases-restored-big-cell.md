# One cell's gateways released the restored nodes of another

- **Found by:** A model tester, on the fix for [a stale gateway](one-stale-gateway-releases-restored-nodes.md). 0.3.2 does
  the same.
- **How it showed:** Six nodes were restored on old bundles. One cell's two gateways had missed a calibration, and came 20 s
  before the other cell's six. That cell published 3 of 3 windows as exact without their offset.
- **Cause:** A node took any peer's word, though a peer hears only the gateways of its own cells.
- **Fix:** Each of a node's cells needs the word of a peer that holds it. Any other peer counts as one gateway, and so
  starts the minute's wait.
- **Cost:** If all of its cells' gateways are dead, a restored node waits that minute for another cell's word.
- **Test:** `tests/node/test_edit_check.py::test_a_node_of_other_cells_counts_only_as_one_gateway_does` and the next
