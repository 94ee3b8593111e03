# A confirmed rule or mute lapses after one lost disk (a limit)

- **Found by:** A model, comparing the manual's pages.
- **How it showed:** A mute was made with n3 down. Then n1 died, n2 lost its disk and n3 returned. Those two judged without the mute until n1 was back.
  If n2's disk is empty, it stops at the first gateway's word, and so does publishing.
- **Cause:** Such an edit needs only a majority, and a majority that starts may share only the lost disk with it.
- **Tried on paper:** A write quorum would refuse every mute while one of three nodes is down.
- **Built and undone:** In a8539fcb, gateways kept an encrypted copy of each edit that a registrar lacked, and nodes took it back from them. On real nodes that brought the mute back
  within 1.5 s of their start. But a model tester had a gateway bring an edit that had been written off to an emptied node, which forked the chain for good
  (`gateway-brings-a-written-off-edit-to-an-emptied-node.py`). That is worse than the lapse. Asking a read quorum first would mend that case and was not tried: it leaves a second way for an edit to enter the chain.
- **Fix, in part:** On a plain copy of a disk the two went on for as long as n1 was down. Now any node that has not heard every registrar stops once a gateway shows the authority's
  signature on a change, and a read quorum that is asked afterwards lacks it. One of those must have lost it. They go on when n1 returns, or `apply` sends the edit from the folder.
- **Then:** A model tester released them with a plain `apply` from a folder that lacked the mute too (`stale-apply-releases-nodes-that-lost-a-mute.py`). That is now refused, as after an empty disk.
- **And then:** `tests/node/test_edits.py::test_two_nodes_publish_after_a_blackout_although_only_the_third_has_the_edit` failed: they also stopped after a power cut just as one node had announced an edit.
  A node that knows of a vote for the change now goes on. That test's set-up had erased both nodes' votes, which takes two lost disks, so it now leaves one. On the old set-up the nodes still stop.
- **Cost:** In that case nothing is published meanwhile, as on an empty disk. A report that comes within that one round trip can still be stored.
- **Why the nodes alone cannot know:** Until a gateway calls, the two have exactly the files and messages of a site that made no edit, which must publish.
  The manual promises both that a mute needs only a majority, and that a node on an old disk goes on once it hears one that kept its own. Closing the rest would break one of them.
- **What is promised instead:** `status` warns for as long as the operator's last change is not known to be on a write quorum.
- **Test:** `tests/node/test_twin_starts.py` finds the files and messages equal with and without the mute. `test_start_read.py` has
  `test_status_warns_for_as_long_as_a_mute_is_on_only_two_nodes`, and the tests after it.
