# The last span before a recut outlived `window_days`

- **Found by:** A model tester.
- **How it showed:** Five-day-old windows were served, and lay on all nodes, with `window_days = 2`.
- **Cause:** Each cell's newest 40 windows were kept for a starting worker, and an ended cell's never move.
- **Fix:** They go once late data cannot reach the cell.
- **First attempt:** Reads of the cell's expired newest window got 503, and the scrub of a cell with one span put its
  deletion off for ever. A live run showed both. `test_reads_go_on_once_an_ended_cells_newest_window_has_expired` and
  `test_the_windows_of_a_cells_only_span_are_deleted` cover them.
- **Where a district left with the cell:** Its past alerts were found only from the cell's last blocks. The file `records` now keeps each span's last state, and `StatusReader` starts from
  that. A last span that an earlier release archived is encoded again as it expires. This needs level 3.
- **Then:** A model tester upgraded a young site from 0.4.0.dev1, and that span stayed. For its first few hundred windows, a site's states name the time before it as a gap, which readers pass over
  and `is_concluded` did not. Mending that showed [a loss of past alerts](upgrade-loses-a-departed-districts-alerts.md) and [of hours](retired-sensors-hours-vanish-with-their-windows.md).
- **What is left:** The span stays if the cell's last block is no checkpoint, or has gaps, as when nodes were down at the recut. So does the last span of a cell that ended under a span earlier.
  The alerts then rest on a varying number of blocks. Keeping every state since the last checkpoint in `records` was worked through, and not built: readers would also need the states in each gap,
  which may lie in other spans and cells. A mistake there loses alerts for good, as the simpler case nearly did, and a span that stays loses nothing.
- **Cost:** One more state in each span's `records`. Such a district's past alerts then need the store, like any others of that age.
- **Test:** `tests/archive/test_keeping.py::test_the_last_span_before_a_recut_expires_like_any_other`, whose third case
  is expected to fail, and `tests/archive/test_records.py::test_so_are_those_of_a_district_that_has_left_with_its_cell` and the next.
- **Script:** `recut-span-outlives-window-days.py`.
