# Restored nodes published without the edits that they had all lost

- **Found by:** A model tester, on 0.3.1.
- **How it showed:** All three nodes were restored, on old bundles, from backups that were older than an edit. Before
  `apply` could send it, 5 of 5 resent windows were exact without their offset, and an added sensor had none.
- **Cause:** Only a recut, which gateways can prove, held a node back.
- **Fix:** A restored node on a bundle takes the word of any gateway, in its first minute, that there is a later
  configuration. It waits until it has that, or until `apply`. A calibration now raises the number that gateways keep.
- **Tried and failed:** Always waiting for `apply` would stop sites that follow the earlier manuals. Taking a gateway's
  word on an empty disk would let one gateway stop a new site, so three empty disks on old bundles are **still open**.
  So is a calibration that only gateways of 0.2.0 or earlier lived through.
- **Cost:** A node that was ever restored waits 4 s after each start.
- **Test:** `test_a_restored_node_waits_for_an_edit_that_only_gateways_know_of`, and the expected failure
  `test_so_does_a_node_on_an_empty_disk`
- **Script:** `restored-nodes-publish-without-their-edits.py`
