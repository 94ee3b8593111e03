# A confirmed rule or mute lapsed after one lost disk (open until a gateway calls)

- **Found by:** A model, comparing the manual's pages.
- **How it showed:** A mute was made with n3 down. Then n1 died, n2 lost its disk and n3 returned. Those two judged without the mute until n1 was back.
  If n2's disk was empty, it stopped at a gateway's word instead, and so did publishing.
- **Cause:** Such an edit needs only a majority, and a majority that starts may share only the lost disk with it.
- **Tried on paper:** A write quorum would refuse every mute while one of three nodes is down. Stopping at a gateway's signed word would end all alerts for the sake of one mute.
- **Fix:** While too few registrars have an edit, receipts carry an encrypted copy, which gateways keep. A node that lacks it, and misses a registrar, takes it back from the first gateway
  that calls, and checks its signature as it would a peer's. See `node/cluster/escrow.py`. It needs level 3 and an upgraded gateway.
- **What is left:** Until such a gateway calls, the two nodes have exactly the files and messages of a site that made no edit, which must publish. No rule can tell those apart, but
  without gateways there are no readings to judge. A change of districts' names, places or labels is not carried, nor are the edits after one that a node lacks, nor any past 32 KiB.
- **Cost:** About 1 KB an edit, once for each gateway, and in its first request after a failure until the registrar is back.
- **Test:** `tests/node/test_start_read.py::test_a_gateway_brings_back_a_mute_and_a_rule_that_no_running_node_has`, and the expected failure after it.
