# The backlog of a long stall is estimated first

- **Found by:** A model tester, on 0.3.2, by pausing all nodes for 110 s.
- **How it showed:** Missed windows were first published with estimates for live sensors, whose gateways were offering
  their reports. They became exact later, under a higher version.
- **Cause:** `Ingest._postpones` tells gateways to keep their backlog while live windows are short of time, but
  `Backfill._due` fills gaps 6 s after the stall, whatever was turned away. On the virtual clock, the first blocks of
  windows that are over 20 s old are whole if nothing is postponed.
- **Fix:** Open, and not tried. Gaps would have to wait while reports are postponed, which delays their alerts.
- **Test:** `test_a_backlog_that_is_offered_after_a_long_stall_is_in_the_first_blocks` in
  `tests/replication/test_stalls.py`, an expected failure
