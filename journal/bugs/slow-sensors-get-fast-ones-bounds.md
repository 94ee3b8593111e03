# Slow sensors among fast ones got the fast ones' variance

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** With 30% of the sensors lively and heard once a minute, 95% bounds held 74%.
- **Cause:** One reading among the neighbours' ten is no evidence, so such a sensor was never in the history, and was
  taken to be typical.
- **Fix:** Each isolated reading is taken against its cluster, and their scatter is the least that the sensor's variance
  can be.
- **Test:** `tests/estimator/test_doubts.py::test_slow_lively_sensors_among_fast_calm_ones_get_their_own_variance`.
- **Script:** `slow-sensors-get-fast-ones-bounds.py`
