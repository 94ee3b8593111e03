# Slow sensors stayed suspect for six readings

- **Found by:** A model, while it fixed the verdicts on slow sensors.
- **How it showed:** At one reading in five minutes, the first sensors to meet smoke stayed suspect for half an hour,
  and held the alert open.
- **Cause:** Each sound reading took off one window's strikes, however long it stood for.
- **Fix:** It takes off those of all the windows that it stands for.
- **Test:**
  `tests/alerts/test_fleets.py::test_slow_sensors_that_met_the_smoke_first_are_suspect_only_until_their_next_reading`
