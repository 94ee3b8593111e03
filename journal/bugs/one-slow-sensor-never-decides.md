# A district of one slow sensor never cleared, or only warned

- **Found by:** A model, in [a check of ordinary sites](../checks/verdicts-and-map.md#ordinary-sites).
- **How it showed:** A thermometer that sends every five minutes, on a site with a period of 1 s, only warned at 38 °C and was not clear at 30 °C.
  Smoke did not clear at 25 µg/m³.
- **Cause:** A poll gave each reading the error of a long gap, 2 °C, however short the time that it stood for. Only many sensors made up for that.
- **Fix:** That error now grows with the root of the time, and is whole at 15 minutes. At five, the 95% bound is ±2.3 °C in place of ±3.9.
- **Cost:** The table has how often one reading's 95% bound held its own sensor's true average. Districts of three or more such sensors keep their bounds.
- **What failed:** Making it whole only at an hour, with room for the sensor's last change.
- **Test:** `tests/alerts/test_fleets.py::test_one_sensor_that_sends_every_five_minutes_opens_and_clears_its_district`.

| Sending every 5 and 15 minutes | Before | Whole at an hour | Now |
|---|---|---|---|
| Temperature, `intel-lab` | 100%, 100% | 99.9%, 99.9% | 100%, 100% |
| Temperature, a synthetic front | 98%, 84% | 94%, 61% | 94%, 84% |
| PM2.5, smoke from upwind | 98%, 93% | 97%, 92% | 97%, 93% |
