# A shared step of under a minute leaves misdated exact windows (open)

- **Found by:** Two model testers, on 0.3.1 and on 0.3.2 before its release.
- **How it showed:** All clocks stepped back 20 s for 40 s, and 20 s of windows were exact under a wrong time. A leap of
  45 s did the same.
- **Cause:** Nodes follow such a step if the gateways do, and the timeline joins stretches that are under a minute
  apart, so it holds no leap to undo.
- **Fix:** None has been tried: it was reported too late.
- **Test:** `tests/replication/test_clock_simulation.py::test_a_short_step_of_all_clocks_leaves_no_misdated_window`, an
  expected failure.
- **Script:** `short-step-back-is-exact-under-wrong-time.py`
