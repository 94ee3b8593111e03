# The backlog of a long stall is estimated first

- **Found by:** A model tester, on 0.3.2, by pausing all nodes for 110 s.
- **How it showed:** Missed windows were first published with estimates for live sensors, whose gateways were offering
  their reports. They became exact later, under a higher version.
- **Cause:** `Ingest._postpones` tells gateways to keep their backlog while live windows are short of time, but
  `Backfill._due` fills gaps 6 s after the stall, whatever was turned away. On the virtual clock, the first blocks of
  windows that are over 20 s old are whole if nothing is postponed.
  The cell was not short of time at all. A window that had waited for gateways after the stall had no time left for its last
  search, and so counted as cut short by overload, which rationed the backlog for 21 s.
- **Fix:** That search gets its half second. A missed window that lacks a report also waits while backlogs keep coming, up to 12 s after
  the stall (`scheduling/redelivery.py`). With four seeds, no first block lacks a report, and the last comes after 23 to 26 s.
- **Cost:** If a gateway is dead and others' backlogs are long, missed windows are filled in up to 6 s later. What has not come
  by then is still estimated first, so that they are there within 30 s.
- **Attempts that failed:** Each ran in the test's story with three seeds: 30 gateways, and 140 missed windows of 2 s.
  Unchanged, 33 to 68 first blocks lack a report, and the last comes 27 to 28 s after the stall.
  - Gaps that lack reports wait until the gateways that this replica turned away are due back. Still 0 to 15 lack one,
    and the last comes after 33 to 35 s, so a hazard in it is told later.
  - While it has gaps and is not crowded, a cell takes any amount of backlog, except around a close. Still 8 to 17 lack
    one. With the first change too, 0 to 17 do.
  - It takes backlog around a close as well. None lacks a report, and the last comes as soon as before. But on a crowded
    node 38 still do (one seed). And a whole outage's backlog then competes with the first live windows, which
    postponing is there to prevent. Reading reports takes no time on the virtual clock, and the cost to the deadline
    was not measured on real nodes, so this was not kept.
- **Test:** `test_a_backlog_that_is_offered_after_a_long_stall_is_in_the_first_blocks` in
  `tests/replication/test_stalls.py`, and an expected failure after it for a backlog that takes 20 s
- **See also:** [Windows that are 12 to 15 s old as a stall ends](window-in-the-middle-of-a-stall-is-first-unknown.md).
