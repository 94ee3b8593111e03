# Among slow sensors, a few quick ones cannot tell a fault from smoke

- **Found by:** A model, while it worked on `stale-readings-outvote-smoke-over-half-the-town.md`.
- **How it showed:** Most of a town's quick sensors, on four gateways, broke alike between two rounds of the slow ones, and
  were believed until the next. Smoke at the quick sensors of fewer gateways is taken for a fault for as long.
  A model tester showed that half are enough if the other half are known suspects, as on 0.3.2.
- **Cause:** Until the slow sensors send, a fault and smoke give the same readings. The line is drawn at four gateways, as
  it is elsewhere.
- **Fix:** None at first. Moving the line trades one mistake for the other.
- **Test:** In `tests/alerts/test_slow_towns.py`, the expected failures
  `test_four_neighbouring_quick_sensors_that_break_at_once_are_suspect`,
  `test_two_quick_sensors_that_break_beside_two_known_suspects_open_nothing` and
  `test_smoke_at_only_two_quick_sensors_is_not_under`
- **Closed** ([how](../alerts-disagreement.md))**:** Either story is undecided: believed quick sensors only warn until the
  slow ones send, and suspect ones raise a notice. The tests now assert that.
