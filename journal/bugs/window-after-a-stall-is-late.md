# After a stall of the majority, a window came late (partly open)

- **Found by:** A model, reading the fix of [stall-estimates-live-sensors.md](stall-estimates-live-sensors.md).
- **How it showed:** If the nodes returned 11.5 to 15 s after a close and an expected gateway was dead, the window was
  published 3.5 s later.
- **Cause:** A gateway that was turned away tries again within 3.5 s, and until then looks just like a dead one.
- **Fix:** The wait ends 14 s after the close if nine in ten gateways are back, and none has come for half as long again
  as those took.
- **Attempts that failed:** Ending it then in any case. In four of six simulated stalls, most live gateways were
  estimated in some window.
- **What is left:** If the gateways are still coming at the deadline, their readings go first, since alerts are decided
  on first versions. A window whose 15 s are over when the replicas hear each other is filled in like any missed one,
  which took 22 s from its close in the simulation.
- **Test:** `tests/replication/test_stalls.py::test_a_window_keeps_its_deadline_after_a_stall_in_which_a_gateway_died`,
  of which the longest stall is an expected failure.
