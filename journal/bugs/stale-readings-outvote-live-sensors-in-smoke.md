# Old readings outvoted every sensor that was heard

- **Found by:** A model tester, on 0.3.1 and on the fix for `half-hourly-fleet-gets-no-alert.md`.
- **How it showed:** Three sensors in four sent each half hour, and the rest every 10 s. Smoke came just after a round. All
  the quick ones turned suspect, and the verdict was `under` for 11 minutes, or 25 with that fix.
- **Cause:** A slow sensor's last reading is a witness until its next is due, and then stands in for its district.
- **Fix:** Once three quarters of a window's readings, on four gateways or more, have left the older ones by a margin, those
  are no witnesses. On fewer gateways it could be a fault. There, a reading that is over 15 minutes old no longer stands in
  once a sensor of its district has turned suspect.
- **Test:** In `tests/alerts/test_fleets.py`, `test_old_readings_do_not_outvote_the_sensors_that_are_heard` and
  `test_a_few_broken_slow_sensors_that_send_in_one_window_are_still_outvoted`
- **Script:** `stale-readings-outvote-live-sensors-in-smoke.py`
