# Real windows stayed retracted if the clocks returned while the nodes were down

- **Found by:** A model, reading the fix of retraction in 0.3.0.
- **How it showed:** All clocks stepped back over a shutdown for ten minutes, so real windows were retracted. The nodes
  were then stopped and the clocks put right. The windows stayed in `retracted/`, and `status` was healthy.
- **Cause:** Only a running node could see the jump by which the clocks returned.
- **Fix:** While such a retraction is the last, a node saves its offset from its machine's monotonic clock, with the
  boot's id. A start in the same boot sees the jump, and the windows are restored.
- **What is left:** If all three machines were rebooted, their disks and clocks are exactly those of a site that booted
  ahead, was rightly corrected, and was then shut down for as long as the leap. There, restoring would put misdated
  windows over real ones. No rule is right in both, so `status` now names the folder until it is deleted.
- **Attempts that failed:** On paper: restoring after any gap of the same length. A leap at a boot is far more common
  than a lasting step back, and a leap of five minutes would make every later reboot of five minutes erase real windows.
- **Test:**
  `tests/replication/test_clock_simulation.py::test_wrongly_retracted_windows_are_restored_when_the_clocks_return_during_a_restart`,
  and an expected failure beside it for a reboot.
