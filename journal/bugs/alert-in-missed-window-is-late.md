# Open: a spell that comes and goes while the nodes are away can be told late

- **Found by:** The history check, on the unreleased 0.3.0.
- **How it showed:** In `vicinal chaos` seeds 4003 and 4010, it came a few seconds past its limit. Neither showed it again.
- **Cause:** A spell that is over by the first live window is told by a correction. That needs its windows to be filled in,
  and then rides on the next checkpoint, which needs the last 30 s of windows too. A hazard that still holds does not wait.
- **Why it stays:** Two builders that lack each other's blocks would each link a correction to the same earlier one, and
  one of the two would then leave the list. That is a wrong answer, and this is a few seconds' delay of news about the past.
- **Test:**
  `tests/alerts/test_gaps.py::test_a_spell_that_came_and_went_in_a_gap_is_told_while_the_rest_of_the_gap_is_still_missing`,
  which is expected to fail
