# A slow clock lost an added sensor's readings

- **Found by:** A model tester.
- **How it showed:** With the clock an hour behind, a sensor that was added minutes before lost all its acknowledged
  readings.
- **Cause:** Parsers and filing chose the list by the wrong stamp.
- **Fix:** Under an unproved clock the newest list's sensors are known at any time. Their readings for windows that lack
  them are withheld under a second name of that clock, and placed with the rest.
- **Cost:** Until the clock is proved, a reading from before its sensor was added gets 202, and is refused only later.
- **Test:** `tests/gateway/test_edits.py::test_readings_that_a_slow_clock_dated_by_their_arrival_get_their_true_time`.
- **Script:** `slow-clock-loses-an-added-sensors-readings.py`.
