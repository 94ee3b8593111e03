# `load` called the first of several readings exact

- **Found by:** A model tester.
- **How it showed:** 50, 90, 90 and 90 dB were an exact 80 live, and an exact 50 when loaded. A conflict was exact too.
- **Cause:** `load` read through the slots that scoring uses, which keep the earliest reading.
- **Fix:** `replay/filing.py` passes the rows through the gateway's `ReadingBuffer`. Readings that can only fill their
  own period are put there together.
- **Cost:** Fast sensors' readings are filed one by one, as on a gateway.
- **Test:** `tests/replay/test_ways_in.py::test_every_way_in_gives_the_same_results`.
- **Script:** `load-calls-the-first-of-several-readings-exact.py`.
- **Still unlike:** A gateway with a backlog judges a fast sensor's gaps again whenever a neighbouring window is reported, and
  `load` only once. In 2 of 80 seeds with a fifth of such readings lost, `load` left one window partial that the gateway called
  exact. So the test loses no reading of a fast sensor.
