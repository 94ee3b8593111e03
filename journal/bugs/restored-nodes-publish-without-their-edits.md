# Restored nodes published without the edits that they had all lost

- **Found by:** A model tester, on 0.3.1.
- **How it showed:** All three nodes were restored, on old bundles, from backups that were older than an edit. Before
  `apply` could send it, 5 of 5 resent windows were exact without their offset, and an added sensor had none.
- **Cause:** Only a recut, which gateways can prove, held a node back.
- **Fix:** `restore` marks the folder. On a bundle, the node then stores and votes only once gateways, heard by it or by
  a peer, name no later configuration, or after `apply`. A calibration now raises the number that gateways keep.
- **Tried and failed:** The first fix listened to gateways for a minute after each start. A second model tester brought
  them in late, and had them stop the site again at every restart. Always waiting for `apply` would stop sites that
  follow the earlier manuals. Taking a gateway's word on an empty disk would let one gateway stop a new site, so three
  empty disks on old bundles are **still open**, though [one is not](empty-disk-joins-a-node-that-missed-an-edit.md).
  So is a calibration that only gateways of 0.2.0 or earlier lived through.
- **Cost:** Nodes that were all restored [wait for gateways](one-stale-gateway-releases-restored-nodes.md).
- **Test:** `tests/node/test_edit_check.py`, with the expected failure `test_a_node_on_an_empty_disk_waits_too`
- **Script:** `restored-nodes-publish-without-their-edits.py`, `restored-nodes-ignore-late-gateways.py`,
  `restored-nodes-are-held-again-at-every-restart.py`
- **Closed:** Nodes that all lost their disks wait for `apply`, whatever gateways say. Empty disks on the first bundles do so
  once any gateway has called. See [the start read](../start-read.md) and `tests/node/test_start_read.py`.
