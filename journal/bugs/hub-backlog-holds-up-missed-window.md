# One device's backlog kept hubs from sending a live window that the nodes had missed

- **Found by:** A tester (a model).
- **How it showed:** A device published two weeks of stored readings, and the nodes then stalled for 22 s. A hazard in that stall was not told for hours, and `status` showed a backlog of 29 windows for 120,000.
- **Cause:** A window that had failed was tried again only when no other was due. Each choice scanned all due windows, and only failed ones counted as backlog.
  A hub on an empty disk took each window that it copied for due, and so was in the same state.
- **Fix:** Failed and untried windows go newest first, from sorted queues. While retries fail, every other one is of the window that has waited longest, so that none starves.
  All that is 5 s overdue counts as backlog. Copies that the nodes have acknowledged to a twin go last, one at a time, and are no backlog.
  That alone did not pass the tester's script. A pressed node takes 256 late reports a window, and older windows used those up while the newer one rested after its refusal.
  So reports that a node puts off now wait for their turn, and do not fail.
- **Cost:** A window that has failed several times waits up to 4 s for its next try, where it waited 1 s. A hub that restarts in the middle of a copy takes the unsettled copies for due.
- **Test:** `tests/hub/test_agenda.py`, and `tests/hub/test_uplink.py::test_late_reports_that_are_put_off_keep_their_turn_and_others_that_fail_do_not`.
