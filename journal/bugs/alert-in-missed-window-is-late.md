# Open: a spell that comes and goes while the nodes are away can be told late

- **Found by:** The history check, on the unreleased 0.3.0.
- **How it showed:** In `vicinal chaos` seeds 4003 and 4010, it came a few seconds past its limit. Neither showed it again.
- **Cause:** A spell that is over by the first live window is told by a correction. That needs its windows to be filled in,
  and then rides on the next checkpoint, which needs the last 30 s of windows too. A hazard that still holds does not wait.
- **Why it stays:** Two builders that lack each other's blocks would each link a correction to the same earlier one, and
  one of the two would then leave the list. That is a wrong answer, and this is a few seconds' delay of news about the past.
- **Measured:** On 0.3.1's scheduler, with 10 s windows and a spell in an outage of two minutes, the correction came 12 to 20 s
  after the nodes were started or resumed, in four runs. The last minute is filled in first, so a checkpoint is seldom what it
  waits for. It waits for the spell's windows, which take longer after a long outage, and then for the next window's close.
- **Attempt that failed:** Any block whose builder had the one before it could announce. That passes the test below, but two
  builders then issued one correction twice, and its time in the list moved
  (`test_two_builders_that_each_fill_in_a_part_of_a_gap_issue_each_correction_once`).
- **Test:**
  `tests/alerts/test_gaps.py::test_a_spell_that_came_and_went_in_a_gap_is_told_while_the_rest_of_the_gap_is_still_missing`,
  which is expected to fail
