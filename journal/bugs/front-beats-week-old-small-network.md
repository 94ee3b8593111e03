# A week-old small network was overconfident under a front that its live sensors saw

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Bounds in a silent corner held 49 to 68%.
- **Cause:** Learned pairs know nothing of position, so a new gradient is not carried into a hole.
- **Fix:** Whatever the live sensors differ by, beyond 2.5 times their usual variance, is added to the silent ones'.
- **Test:**
  `tests/estimator/test_doubts.py::test_a_week_old_small_network_widens_under_a_front_that_its_live_sensors_see`.
- **Script:** `front-beats-week-old-small-network.py`
