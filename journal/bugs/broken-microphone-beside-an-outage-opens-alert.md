# A broken microphone beside an outage opened an alert

- **Found by:** A model tester, on 0.3.1.
- **How it showed:** It read 25 to 28 dB high, was never suspect, and opened an alert whose hold was five minutes.
- **Cause:** Amid silent sensors, it had to stand twice the margin above the loudest of the twelve nearest live ones.
- **Fix:** For kinds in decibels, one margin is enough, if at least four are live. Sound does not fill an outage.
- **Attempt that failed:** One margin for every kind. A model tester then had real heat of 6 °C fill an outage. Its one live
  sensor was suspect, and a district at 37.4 °C was `under` 35. So a lone sensor of another kind is believed up to two
  margins, since the nodes get the same readings from a fault as from such a hazard.
- **Test:** `tests/alerts/test_fleets.py::test_a_microphone_that_is_30_db_high_amid_silent_ones_is_suspect_and_opens_nothing`,
  and `test_a_lone_thermometer_that_is_6_degrees_high_is_believed_since_heat_can_fill_an_outage`
- **Scripts:** `broken-microphone-beside-an-outage-opens-alert.py`, `real-hazard-at-a-lone-sensor-gives-all-clear.py`
