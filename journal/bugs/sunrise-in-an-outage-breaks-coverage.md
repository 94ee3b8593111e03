# Sensors that moved apart during an outage broke the promise about bounds

- **Found by:** A model tester, on 0.3.1.
- **How it showed:** The sun rose after four gateways had died, and warmed each thermometer by its own amount. 95% bounds
  held 88%. Of 128 made-up towns of one kind, with windows of 10 s to 15 minutes and sensors or gateways that drift apart in
  16 ways, 9 missed.
- **Cause:** The kernel is stationary, and is fitted to the newest steps of each length, so a change that comes once
  fades from it while its effect stays. Hold-outs see the error, but are pooled with hours of earlier ones.
- **Fix:** `intervals.witnesses` measures how far live sensors have strayed from their neighbours over the outage's own
  span, and no bound is narrower than that. It only widens bounds.
- **Attempts that failed:** A floor on the variance cost 15% to 30% in interval score where nothing was wrong, since the
  slack was then applied twice. So did a floor on the bound, until what sensors strayed before the outage was taken off.
- **Found again:** By a model tester, on the first fix. Thermometers that warmed by 5 °C turned suspect, so they were no
  witnesses, and bounds held 82% (`sun-on-a-few-makes-the-witnesses-suspect.py`). They count now. The first fix also left
  out the Kalman filter of small networks, which missed in 4 of 48 towns whose weather changed in their second week.
- **Open after that:** Where only a few sensors are silent, each is much of the run. If it is the first to move, or
  moves further than any live one, the run can still miss. The live sensors read just what they would if it had
  kept its place, so no bound can tell.
- **Test:** `tests/estimator/test_witnesses.py::test_bounds_hold_when_the_sun_rises_on_some_gateways_and_not_on_others`,
  `tests/estimator/test_witnesses.py::test_any_silent_sensor_may_be_one_of_the_few_in_the_sun`,
  `tests/estimator/test_witnesses.py::test_sensors_that_the_sun_has_made_suspect_are_witnesses_too`,
  `tests/estimator/test_witnesses.py::test_learned_pairs_hold_when_a_heat_wave_warms_each_station_by_its_own_amount` and
  `tests/estimator/test_witnesses.py::test_bounds_hold_when_one_of_six_silent_sensors_moves_further_than_any_live_one`.
- **Closed:** Sensors that stand far apart now have room for a source, which covers one that warms further: see [the journal](../estimator-room.md).
