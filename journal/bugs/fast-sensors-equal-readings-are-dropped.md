# A fast sensor's equal readings were dropped after each pause

- **Found by:** A model tester.
- **How it showed:** At ten readings a second in bursts, each burst lost 7 readings as repeats, and a mean of 38 was a
  partial 42.56.
- **Cause:** A sensor was fast only once this window or the last had twice its periods' readings. Until then, an equal
  value within 0.1 s was a copy for good.
- **Fix:** Such copies are kept aside while the window is in memory, and count once the sensor proves fast, which four
  readings within one period now do too.
- **Cost:** None for sensors that send no near copies.
- **Test:** `tests/gateway/test_statements.py::test_a_fast_sensors_equal_readings_all_count_after_a_pause`.
- **Script:** `fast-sensors-equal-readings-are-dropped.py`.
