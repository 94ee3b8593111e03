# A loud event among silent sensors broke the promise about bounds

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Under road works of 20 dB, bounds held 81%. In another run, an event that ended just as the outage
  began left them at 87%.
- **Cause:** Noise had no room for a source, and a street was taken to stay as loud as it had lately been.
- **Fix:** Decibels have room for a source of 20 dB. An estimate that lies far above its street's quiet level allows for
  that level. Road works in a hole of two gateways held 91% under an early form of the room. Holes of one to four now
  hold 96 to 100%, in 20 runs with other seeds and places.
- **Test:** `tests/estimator/test_room.py::test_bounds_hold_through_a_source_among_the_silent_sensors`,
  `tests/estimator/test_doubts.py::test_a_street_that_had_grown_loud_may_have_gone_quiet`.
- **Script:** `loud-event-in-outage-breaks-coverage.py`
