# A broken sensor beside an outage opened an alert

- **Found by:** A model tester, on 0.3.0.
- **How it showed:** With 10 of 48 gateways dead, one sensor read 3,000 µg/m³. It was never suspect, and opened two alerts.
- **Cause:** With under four of its twelve nearest live, a sensor got no verdict, except in a network of up to eight.
- **Fix:** It gets that network's test, against the twelve nearest that are live: it is odd if it stands twice the margin
  from every one of them. So any one of them can vouch for a real fire.
- **Cost:** A fire that only such a sensor sees is now a `suspect` notice, as it is anywhere else.
- **Test:** `tests/alerts/test_fleets.py::test_a_sensor_amid_silent_ones_is_judged_by_the_nearest_that_are_live`
- **Script:** `broken-sensor-beside-an-outage-opens-alert.py`
