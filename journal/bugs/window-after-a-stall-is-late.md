# After a stall of the majority, a window can take 18.5 s (open)

- **Found by:** A model, reading the fix of [stall-estimates-live-sensors.md](stall-estimates-live-sensors.md).
- **How it showed:** If the nodes return 11.5 to 15 s after a close and an expected gateway is dead, the window is
  published 3.5 s later. That is within the 30 s after a majority returns, but not within 15 s of the close.
- **Cause:** A gateway that was turned away tries again within 3.5 s, and until then looks just like a dead one.
- **Fix:** None. Alerts are decided on first versions, so the readings go before the deadline.
- **Attempts that failed:** Ending the wait at 14.3 s. In four of the six stalls of the test beside this one, most live
  gateways were then estimated in some window.
- **Test:** `tests/replication/test_stalls.py::test_a_window_keeps_its_deadline_after_a_stall_in_which_a_gateway_died`,
  an expected failure.
