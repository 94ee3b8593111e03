# The loss of two replicas ended as healthy

- **Found by:** A model, reading the design of 0.2.0.
- **How it showed:** After two or three disks of a cell were replaced or restored, what only they held was gone,
  versions could go back, and `status` said nothing.
- **Cause:** A report is acknowledged, and a version served, once two disks have it. If both are destroyed, only the
  gateway may have a copy. Waiting for all three would stop a cell with any one node, and would only move the limit to
  three disks.
- **Fix:** The loss cannot be prevented, so it is reported. Replicas that started on an empty or restored disk say so
  until they have caught up. If a majority do so together, in a cell that had published before, each leaves a note in
  `damaged/`, and `status` is not healthy until it is deleted.
- **What is left:** Plain copies of old disks look like a shutdown, and three empty disks like a first start. Gateways
  are still ordered to resend after the first.
- **Attempts that failed:** Keeping that only in memory. A model tester restarted the first such replica before the
  second had started, and the loss went unseen (`restart-hides-the-loss-of-two-replicas.py`). A file now marks it.
- **Test:** `tests/replication/test_recovery.py::test_the_loss_of_two_disks_is_found_and_that_of_one_is_not`, and an
  expected failure beside it for plain copies.
- **Closed:** A survivor now finds plain copies by what it saw them hold, and gateways name their newest acknowledged window.
  The loss itself is a stated limit, which
  `test_an_acknowledged_window_is_lost_only_with_two_disks_and_its_gateway_shows_that` asserts. See [the start
  read](../start-read.md).
