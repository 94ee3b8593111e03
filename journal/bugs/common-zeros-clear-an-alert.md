# Sensors that failed to what the town reads cleared an alert

- **Found by:** Two model testers.
- **How it showed:** A sixth of a town's sensors read 0 in clean air. A district's 24 leapt from 101 µg/m³ to 0 in a fire, and gave an all-clear.
  So did a leap to a constant 3 in a town at 10.
- **Cause:** A leap was believed if the rest of the town read the same, though those sensors had never been in the smoke.
- **Fix:** The town's level vouches for nobody. A sensor that leaps and then shows no life needs a live neighbour that came down too. Failing
  that, it and its neighbours must be likely to read so all together, by their own habits, with no witness still in the smoke. The screen now
  remembers each sensor's peak, and how often it reads 0 in clean air.
- **What failed:** Any one fallen witness used to free a dead sensor for good, so a gust at a fire's rim was enough. After the leap itself, they
  must now outnumber those still in the smoke. Counting the frozen sensors among their own peers made 14 of 98 look ordinary.
- **Cost:** 16 bytes a sensor in the screen's saved memory, which older releases ignore. If half a town falls to exactly 0 at every sensor,
  those are suspect until the smoke has left their nearest live neighbours.
- **No fix is possible** where the readings are those of a fire that has ended: every sensor in the smoke fails to what it reads in clean air,
  with its usual noise. A constant other than 0 shows only at its first repeat, so it is believed for one reading.
- **Tests:** In `tests/alerts/test_all_clears.py`, `test_sensors_that_fail_to_zero_hold_an_alert_however_many_others_read_zero` and those after it.
- **Script:** `zeros-clear-an-alert-where-zeros-are-common.py`.
