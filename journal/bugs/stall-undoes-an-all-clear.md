# After a stall, an alert was cleared twice, or an opened one ended as a warning

- **Found by:** A tester's script, on 0.3.0, with windows of a second on a busy core.
- **How it showed:** A second `cleared` came under an id that had ended. In other runs an alert that had been told as opened
  was listed as a warning.
- **Cause:** A window's 2 s of waiting for earlier ones ran out while all were gathering reports, so a stall's windows were
  built at once, from one state. Each such block also called the stall's first one void, though that was about to be read.
- **Fix:** After gathering, a window waits on while earlier ones are decided within a second of each other, until it is 12 s
  old. A window that is under 15 s old is never void.
- **Attempts that failed:** Two seconds for each missed the deadline when builds took nine. To wait only until 6 s left most of a
  stall of 10 s out of order. To void only after a restart
  moved openings after partitions.
- **Cost:** A window that follows a stuck one waits up to 0.8 s longer. Rarer races remain: see `opening-moves-in-a-race.md`.
- **Test:** `tests/replication/test_stalls.py::test_the_windows_of_a_stall_are_built_in_order`,
  and `tests/alerts/test_gaps.py::test_an_all_clear_that_a_stall_held_up_is_not_undone_by_a_builder_that_lacked_it`
- **Script:** `alert-vanishes-after-stall.py`
