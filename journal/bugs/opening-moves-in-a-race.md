# Open: an opening can move, or be dated to a block that lost its vote

- **Found by:** The history check and the simulation, on the unreleased 0.3.0.
- **How it showed:** `vicinal chaos` seed 9187 moved a provisional opening by 20 s, and told warnings up to 29 s after
  their close. Of 1,000 seeds of `tests/alerts/simulation.py`, three moved an opening by a window, and one listed a
  cleared alert as open again.
- **Cause:** Windows are decided one by one. A builder that lacks an earlier block must either wait for it, or risk
  telling a step that it has told with another time. `journal/alerts-state.md` has the argument. I did not find why the
  warnings were late.
- **Fix:** None. Two tests had been narrowed to fit this design, and their strict cases are back, as expected failures.
- **Test:** `tests/alerts/test_forks.py::test_an_opening_that_lost_its_vote_is_never_told`, and
  `tests/alerts/test_schedules.py::test_it_is_one_story_even_if_a_block_is_read_before_the_one_that_overtakes_it`
