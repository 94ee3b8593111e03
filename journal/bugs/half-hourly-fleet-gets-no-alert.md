# A few sensors that sent every half hour got no alert, or no all-clear

- **Found by:** A model tester, on 0.3.0.
- **How it showed:** With 60 s windows, four thermometers a district got only a warning in an hour at 36 °C. At 39 °C the
  alert opened, and was still open after three hours at 32.5 °C.
- **Cause:** Most windows have no reading at all, and so are unknown. The last readings stood in for them, but for 15 minutes
  at most, which left too few sensors for a sure verdict.
- **Fix:** A reading stands in until the sensor's next is overdue, if that is within 40 minutes. At 36 °C the alerts now come
  33 to 41 minutes after the crossing, and all clear.
- **Still open:** Sensors that send hourly, where windows are so short that most have no reading. They get a warning.
- **Attempt that failed:** Letting readings stand for 75 minutes opened and cleared their alerts too. But in a rise of 7 °C an
  hour the verdicts' bounds held only 76 to 82% of the time, and two of four districts were called `under` for 5 and 7 minutes
  while they were over. At half an hour the bounds held 95 to 98%, and there was one such minute.
- **Test:** `tests/alerts/test_fleets.py::test_a_few_sensors_that_send_every_half_hour_open_and_clear_an_alert`. Expected to
  fail: `test_a_few_sensors_that_send_hourly_open_an_alert`
- **Script:** `front-room-holds-back-slow-fleets-heat-alert.py`, with `WINDOW=60 EVERY=1800`. Its limit of 30 minutes is met
  at 39 °C, and not at 36 °C
- **Closed** ([how](../alerts-disagreement.md))**:** For hourly sensors, `status` names the rule and the `average_s` that it
  needs, with which the alert opens and clears. They are no longer dark between readings.
