# A confirmed rule or mute lapses after one lost disk (open)

- **Found by:** A model, comparing the manual's pages.
- **How it showed:** A mute was made with n3 down. Then n1 died, n2 lost its disk and n3 returned. Those two judged without the mute until n1 was back.
  If n2's disk is empty, it stops at the first gateway's word, and so does publishing.
- **Cause:** Such an edit needs only a majority, and a majority that starts may share only the lost disk with it.
- **Tried on paper:** A write quorum would refuse every mute while one of three nodes is down. Stopping at a gateway's signed word would end all alerts for the sake of one mute.
- **Built and undone:** In a8539fcb, gateways kept an encrypted copy of each edit that a registrar lacked, and nodes took it back from them. On real nodes that brought the mute back
  within 1.5 s of their start. But a model tester had a gateway bring an edit that had been written off to an emptied node, which forked the chain for good
  (`gateway-brings-a-written-off-edit-to-an-emptied-node.py`). That is worse than the lapse. Asking a read quorum first would mend that case and was not tried: it leaves a second way for an edit to enter the chain.
- **Why the nodes alone cannot know:** Until a gateway calls, the two have exactly the files and messages of a site that made no edit, which must publish.
- **Test:** `tests/node/test_start_read.py::test_no_node_acts_without_a_confirmed_mute_after_one_lost_disk`, an expected failure.
