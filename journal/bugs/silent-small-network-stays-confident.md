# A wholly silent small network kept narrow bounds after its first week

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Twenty monitors were silent for four days of smog. All results were `partial`, and 95% bounds held
  14.6%.
- **Cause:** The Kalman filter had none of the kernel's rules for unknown, and a stationary filter's variance never
  passes its one limit.
- **Fix:** Both methods go through `abstain.reasons`, and differ only in what counts as knowing nothing.
- **Test:** `tests/estimator/test_grounds.py::test_a_week_old_small_network_that_is_wholly_silent_is_unknown`.
- **Script:** `silent-small-network-stays-confident.py`
