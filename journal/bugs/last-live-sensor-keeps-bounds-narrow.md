# With one sensor left, a small network's bounds stayed narrow

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** After an outage of many times the history before it, 95% bounds held 40 to 63%.
- **Cause:** Only the old blocks showed how places drift apart, so the fit had no power at the outage's time scale.
- **Fix:** One live place vouches only for as long as several were heard together.
- **Test:**
  `tests/estimator/test_grounds.py::test_the_last_live_sensor_vouches_only_for_as_long_as_others_were_heard_beside_it`.
- **Script:** `last-live-sensor-keeps-bounds-narrow.py`
