# Four broken quick sensors opened alerts in a slow town

- **Found by:** A model tester, during the work on 0.3.2.
- **How it showed:** With 188 sensors that send every 10 minutes, four quick ones broke in turn, and smoke opened in
  every district. 0.3.1 opens none.
- **Cause:** The rule that drops stale witnesses once the fresh sensors have moved counted suspects too, even those that
  the slow sensors had refuted since.
- **Fix:** A sensor is set beside those that have been heard since it turned odd. If four of its witnesses among them have
  not moved, it counts for nothing. Leaving out every suspect would not do: the first sensors that a front reaches are
  suspects too.
- **Tried:** A wider rule, which [caused three new faults](stale-readings-outvote-smoke-over-half-the-town.md).
  The narrower one first left refuted sensors out of the count altogether, and a model tester showed two more. Three dead
  sensors made four broken ones a majority, which opened a false alert, so three quarters of all must move as well. And
  smoke read `under` at two sound quick sensors beside two broken ones, so up to half may be refuted.
- **Cost:** If most of the quick sensors are known to be broken, the rest may be too few to be believed in smoke until the
  slow ones send. `test_smoke_is_believed_at_four_quick_sensors_of_which_some_are_broken` has that as an expected failure.
- **Test:** In `tests/alerts/test_slow_towns.py`, `test_four_quick_sensors_that_break_in_turn_open_nothing` and
  `test_quick_sensors_that_break_at_once_stay_suspect_once_the_slow_ones_have_sent`
- **Closed** ([how](../alerts-disagreement.md))**:** Its cost is now an undecided verdict with a notice, in
  `test_smoke_is_not_under_at_four_quick_sensors_of_which_some_are_broken`.
