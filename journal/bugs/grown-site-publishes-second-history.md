# The first node of a grown site published a second history

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Wiped, on its first bundle, cut off from its peers, and with a gateway that had missed the change,
  it published 8 windows with other values under the same versions. The reports that it acknowledged were never sent
  again.
- **Cause:** Any gateway confirmed a lone node's plan, and nothing told a first start from a lost disk.
- **Fix:** A lone node names its disk in receipts. A gateway that knew another does not confirm it; the operator's
  `apply` does, if the folder has no newer plan. A node that learns of a plan which began before its newest window
  orders that time to be sent again. The cost is one command after a one-node site loses its disk. A plain copy of the
  old disk, or a gateway of an earlier release, can still cause the second history, but no longer the loss.
- **Test:**
  `tests/node/test_lone.py::test_on_a_new_disk_it_waits_for_the_operator_and_not_for_gateways_that_knew_the_old_one`.
- **Script:** `grown-site-publishes-second-history.py`
