# A node on an empty disk and one that had missed an edit published without it

- **Found by:** A model tester. 0.3.2 does the same.
- **How it showed:** One node was down while an edit added a sensor and an offset. The other two died, and one started on
  an empty disk, on its old bundle, with the node that had been down. 17 of 20 windows were exact without their offset, for
  good, and the added sensor lacked as many.
- **Cause:** Only `restore` made a node [wait for gateways](restored-nodes-publish-without-their-edits.md), since an empty
  disk looks like a first start.
- **Fix:** It is no first start if the cell had published before, or is a later plan's. A second model tester showed the
  latter, with a peer that had died before the new cell's first window. Such a node waits as a restored one does, but only
  until it has heard all its peers, so a gateway's false word cannot hold it while they are up.
- **Tried and failed:** That alone. In simulation, a peer that had been cut off vouched for itself at once, before a gateway
  had reached it. While another peer is unheard, a peer's word now counts only 4 s after the start.
- **What is left:** The two still publish without the edit if the one that missed it has kept running, and no gateway that
  knows of the edit reaches either in those 4 s. So they do within
  [a restored node's limits](one-stale-gateway-releases-restored-nodes.md).
  A node on a plain copy of its disk is not known to have lost anything, and does not wait, as that tester showed on 0.3.2
  too. To hold it, every start would have to heed a gateway's bare word.
- **Cost:** With a peer down, a node on an empty disk needs gateways, or a peer that has heard them, and a single gateway that
  names a change which never was can hold it until `apply`. A peer's word releases a restored node up to 6 s later.
- **Test:** `tests/node/test_emptied.py`, with an expected failure for what is left, and
  `tests/replication/test_recovery.py`. The expected failure `test_a_node_on_an_empty_disk_waits_too` is also a plain copy's case.
- **Closed:** An edit now needs all three registrars, so any node that kept its disk has it. The wait for gateways is gone.
  See [the start read](../start-read.md), `tests/node/test_start_read.py` and `tests/node/test_emptied.py`.
