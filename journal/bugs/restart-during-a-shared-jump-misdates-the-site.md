# Nodes that restarted during a shared jump took the wrong time

- **Found by:** A model tester, on 0.4.0.dev1.
- **How it showed:** Readings were exact a day later than they were made, with `status` healthy.
- **Cause:** A starting node took every gateway for a witness, even one that knew that its clock had jumped.
- **Fix:** A batch says how far the clock has jumped since its last proof. A starting node goes by the time from before that,
  unless the operator has just accepted the new one. Keeping the offset on the node's own disk was not built, as it would not
  outlast a reboot.
- **Cost:** Such nodes publish nothing until the clocks are set or accepted. Gateways of earlier releases tell of no jump.
- **Test:** `tests/replication/test_clock.py::test_nodes_that_restart_in_a_shared_jump_wait_for_the_clocks_or_the_operator`
- **Script:** `restart-during-a-shared-jump-misdates-the-site.py`
- **Attempt that failed:** Gateways first told of a jump across their own restart too. A whole site that was stopped, had its
  clock set and was started again then waited for the operator. That start stays under the limit for one wrong time.
