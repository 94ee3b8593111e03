# The first node of a grown site published a second history

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Wiped, on its first bundle, cut off from its peers, and with a gateway that had missed the change,
  it published 8 windows with other values under the same versions. The reports that it acknowledged were never sent
  again.
- **Cause:** Any gateway confirmed a lone node's plan, and nothing told a first start from a lost disk.
- **Fix:** A lone node names its disk in receipts. A gateway that knew another does not confirm it; the operator's
  `apply` does, if the folder has no newer plan. A node that learns of a plan which began before its newest window
  orders that time to be sent again. The cost is one command after a one-node site loses its disk. Since 0.3.1 the
  name ends in a count, which rises at each start and each minute, so a gateway also knows an earlier copy of the disk.
- **What is left:** A gateway before 0.3.0, or one whose last receipt is no newer than the copy, can still cause the
  second history, but not the loss. The node and that gateway then hold just what they would if the site had never grown.
- **Test:**
  `tests/node/test_lone.py::test_on_a_new_disk_it_waits_for_the_operator_and_not_for_gateways_that_knew_the_old_one`, and
  `tests/node/test_plan_authority.py::test_a_gateway_does_not_confirm_a_lone_node_on_an_earlier_copy_of_its_disk`, with an
  expected failure for what is left.
- **Expected failure:** For the cost, `tests/node/test_plan_check.py`.
- **Script:** `grown-site-publishes-second-history.py`
- **Closed:** `status` is unhealthy until the first node has a bundle of the grown site, which rules this out. Disk names are
  gone. An empty disk still waits for `apply`, as intended. See [the start read](../start-read.md).
