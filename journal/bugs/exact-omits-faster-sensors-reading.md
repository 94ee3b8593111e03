# A result was exact without some readings of a faster sensor

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** A 2 Hz sensor whose messages took 0.3 s was exact at 20 in every window, for a true 30.
- **Cause:** A sensor was complete once each period had a reading, and an exact result never changes.
- **Fix:** The gateway learns a faster sensor's gaps. It is complete only if none is too long, and at each end of the
  window the next reading is known or is due outside it. Until then it is part-filled, at the mean of what came. A
  sensor that keeps no rhythm is complete once a reading of the next window has come; a reading that is overtaken by
  that cannot be foreseen.
- **Tried first:** Judging the ends only from the neighbouring windows in memory. They were often gone by the second
  report, and half the windows of an irregular sensor stayed partial, so the two stamps are now stored with the window.
- **Test:** `tests/gateway/test_completeness.py::test_a_faster_sensor_is_exact_only_with_all_its_readings`.
- **Script:** `exact-omits-faster-sensors-reading.py`
- **Closed:** A reading that was overtaken now gives a [revised](../revising-exact-results.md) result:
  `test_a_fast_sensor_with_no_rhythm_ends_with_the_readings_that_were_overtaken`.
