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
- **Test:** In `tests/alerts/test_slow_towns.py`, `test_four_quick_sensors_that_break_in_turn_open_nothing` and
  `test_quick_sensors_that_break_at_once_stay_suspect_once_the_slow_ones_have_sent`
