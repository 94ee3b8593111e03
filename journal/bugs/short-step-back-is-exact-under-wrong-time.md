# A shared step of under a minute leaves misdated exact windows

- **Found by:** Two model testers, on 0.3.1 and on 0.3.2 before its release.
- **How it showed:** All clocks stepped back 20 s for 40 s, and 20 s of windows were exact under a wrong time. A leap of
  45 s did the same.
- **Cause:** Nodes follow such a step if the gateways do, and the timeline joins stretches that are under a minute
  apart, so it holds no leap to undo.
- **Fix:** None. Until the clocks return, a wrong step looks just like a right one. So the nodes must either wait at every
  step, or retract at the return.
- **Attempts that failed:** Both were run in the simulation only, on steps of -20, -10, 10 and 45 s, with three seeds.
  - Keep the old time for ten minutes at any short step. No window was misdated. But after a *right* step, the nodes took
    no report for 600 s, against 5 to 10 s. So each shared correction of a few seconds would silence all alerts for ten
    minutes. Two tests of `test_clock.py` failed too.
  - Take any step of over 14 s for a leap, in place of 60 s. That mended the step of 45 s and no other, and 39 schedules
    passed. But steps must then match within 7 s, though the timeline is noted only every 10 s, and a restart of 15 s
    becomes a gap that a wrong step back can undo. Three tests of `test_clock.py` failed, on restarts and on gateways
    that leap first. It cannot go lower: gateways keep no readings for a step of under 15 s, so a retraction would
    delete them.
- **Test:** `tests/replication/test_clock_simulation.py::test_a_short_step_of_all_clocks_leaves_no_misdated_window`, an
  expected failure.
- **Script:** `short-step-back-is-exact-under-wrong-time.py`
- **Closed:** Running nodes follow no shared jump of over 2 s, so nothing is taken under the wrong time. See [the
  rule](../running-nodes-keep-their-time.md).
