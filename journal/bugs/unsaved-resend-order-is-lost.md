# A crash or a new disk made a node forget its order to resend

- **Found by:** A model, in undoing a change that made a live test wait until the order was saved.
- **How it showed:** A node that was killed within a second of finding an outage gave no order after its restart. Had two disks been old,
  a gateway that was away until then, and called only that node, would not have sent the lost reports again.
- **Cause:** The order is saved once a second, and by then new windows hide the outage. An empty disk loses it at any time.
- **Fix:** A node that starts takes the orders that it lacks from the first news of each node that shares a cell with it.
- **What is left:** All of a cell's nodes can crash within that second.
- **Cost:** If a peer was restored in the last six hours, a restarted node's gateways send that period once more.
- **Test:** `tests/node/test_resends.py::test_a_node_that_crashed_before_it_saved_an_order_takes_it_from_a_replica_of_its_cells`, and
  `tests/node/test_clocks.py::test_after_a_blackout_gateways_are_asked_for_what_old_disks_would_lack`.
