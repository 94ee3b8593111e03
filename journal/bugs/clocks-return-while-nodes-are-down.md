# Real windows stayed retracted if the clocks returned while the nodes were down

- **Found by:** A model, reading the fix of retraction in 0.3.0.
- **How it showed:** All clocks stepped back over a shutdown for ten minutes, so real windows were retracted. The nodes
  were then stopped and the clocks put right. The windows stayed in `retracted/`, and `status` was healthy.
- **Cause:** Only a running node could see the jump by which the clocks returned.
- **Fix:** While such a retraction is the last, a node saves its offset from its machine's monotonic clock, with the
  boot's id. A start in the same boot sees the jump, and the windows are restored.
  Since 0.3.2 each gateway also says how far its clock has gained on the nodes' last time, so the jump is seen after a
  reboot of all the nodes too.
- **What is left:** If the gateways restarted as well, every disk and clock is exactly that of a site that booted
  ahead, was rightly corrected, and was then shut down for as long as the leap. There, restoring would put misdated
  windows over real ones. No rule is right in both, so `status` names the folder until it is deleted.
- **Attempts that failed:** Restoring after any gap that is long enough. In the simulation it mends this case, and leaves
  acknowledged reports unpublished in the other: `test_taking_every_long_gap_for_a_return_would_hide_real_windows`.
- **Test:** In `tests/replication/test_clock_simulation.py`,
  `test_wrongly_retracted_windows_are_restored_when_the_clocks_return_during_a_restart`, the one beside it in which only
  gateways see that, and an expected failure for a reboot of all.
- **Closed:** Nodes retract nothing by themselves, so there is nothing to restore. See [the
  rule](../running-nodes-keep-their-time.md).
