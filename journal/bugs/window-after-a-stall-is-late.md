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
  on first versions.
- **Second fix:** A window whose 15 s were over when the replicas heard each other waited 6 s more, like any missed one. A missed window
  is now filled in as soon as it has the report of every gateway that is alive: after 1.3 to 2.9 s in the simulation.
- **Why the 15 s cannot be kept:** In the expected failure, the replicas first hear each other 16.2 s after the close, and no block can be
  chosen without a majority. Even if they heard each other at once, 2.1 s would be left, and a live gateway may take 3.5 s to try again.
  Until then it looks like a dead one, so a block is either late or lacks it. The promise needs a running majority, and allows that wait.
- **Test:** `tests/replication/test_stalls.py::test_a_window_keeps_its_deadline_after_a_stall_in_which_a_gateway_died`,
  of which the longest stall is an expected failure, and `::test_a_window_whose_time_ran_out_in_a_stall_waits_only_for_gateways_that_are_alive`.
