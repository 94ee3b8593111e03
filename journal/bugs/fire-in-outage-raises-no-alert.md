# A fire among silent sensors raises no warning

- **Found by:** `benchmarks.alerts.levels`, on 0.2.0.
- **How it showed:** About half of the minutes that such fires were over a threshold were missed.
- **Cause:** Until smoke reaches a live sensor, the nodes get the very reports of an outage with no fire.
- **Why no fix is safe:** To warn of it is to warn in every outage. The district's verdict has room for an unseen event,
  and a district that is wholly silent is `dark`.
- **Attempts that failed:** A `chance` of 0.4 saved a third of the missed minutes, and doubled the false ones.
- **Test:** `tests/alerts/test_fleets.py::test_a_fire_that_only_silent_sensors_would_see_is_warned_of`, which is expected
  to fail
- **Closed** ([how](../alerts-disagreement.md))**:** It is a limit of the fault model.
  `test_a_fire_that_only_silent_sensors_would_see_gets_the_verdicts_of_an_outage_with_no_fire` shows that the states are
  equal.
