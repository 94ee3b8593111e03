# One gateway that missed an edit ends the restored nodes' wait

- **Found by:** A model tester, on the fix for restored nodes in 0.3.2.
- **How it showed:** It was heard 20 s before the others, and 5 of 5 windows were exact without their offset.
- **Cause:** Any one gateway's word confirms a node.
- **Fix:** **Open**, and not yet tried. Waiting for most of the gateways should narrow it.
- **Test:** The expected failure `test_a_gateway_that_missed_the_edit_does_not_end_the_wait`
- **Script:** `one-stale-gateway-releases-restored-nodes.py`
