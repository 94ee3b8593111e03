# One broken sensor opened an alert

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** It was found suspect after a minute, and that minute's readings completed the hold.
- **Cause:** Readings from before the verdict on a sensor stayed in the average. With a short hold, the alert opened
  before the verdict.
- **Fix:** A block stores how far its oddest sensor moves each district, and the bound leaves that much room. So the
  sensor can still raise a warning, but never an alert.
- **Attempts that failed:** The same for an Leq. `vicinal chaos` then missed an alert for a real sound at one sensor. So
  an Leq gets the room only once the sensor is suspect, and a hold of under a minute can still open on a broken microphone.
- **Test:** `tests/alerts/test_fleets.py::test_one_broken_sensor_opens_nothing_before_or_after_it_is_found_out`
- **Script:** `one-broken-sensor-opens-alert.py`
