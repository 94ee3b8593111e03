# The last span before a recut outlived `window_days`

- **Found by:** A model tester.
- **How it showed:** Five-day-old windows were served, and lay on all nodes, with `window_days = 2`.
- **Cause:** Each cell's newest 40 windows were kept for a starting worker, and an ended cell's never move.
- **Fix:** They go once late data cannot reach the cell. Still open where a district left the site with that cell: its
  past alerts are found from the cell's last blocks, and from a varying number of those before. Expiring them would trade
  a late deletion for lost alerts, so they stay.
- **First attempt:** Reads of the cell's expired newest window got 503, and the scrub of a cell with one span put its
  deletion off for ever. A live run showed both. `test_reads_go_on_once_an_ended_cells_newest_window_has_expired` and
  `test_the_windows_of_a_cells_only_span_are_deleted` cover them.
- **Not built:** The file `records` could keep each span's last states, and `StatusReader` start from those. Spans of
  earlier releases lack them, and a reader that finds no head goes on to an earlier plan's stale tracks, so a mistake would
  lose alerts.
- **Cost:** None.
- **Test:** `tests/archive/test_keeping.py::test_the_last_span_before_a_recut_expires_like_any_other`, whose second case
  is expected to fail.
- **Script:** `recut-span-outlives-window-days.py`.
