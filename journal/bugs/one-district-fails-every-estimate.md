# One district's variance of zero failed every silent sensor, and `score` passed the run

- **Found by:** A model tester, on a synthetic national network, on 0.4.0.dev2.
- **How it showed:** In 2 of 36 windows, every silent sensor of both kinds was `failed`.
- **Cause:** The second stage lumps long ranges into one term, but took a cluster's own variance from the exact kernel. For a rural cluster many times as wide as the usual one,
  the matrix was then no covariance, and two sensors' errors had a correlation of −1.5, or −10. Their district's variance was clipped to zero, its curve was infinite, and one such curve failed the whole window.
- **Fix:** The variance makes the same approximation, and a district's has a floor. A patch that cannot be solved, a number that is not finite and a bad curve each fail only the results that need them.
  Any other error fails one kind. `vicinal score` has the check `none_failed`.
- **Test:** `tests/estimator/test_failures.py`, `tests/estimator/test_country.py`, `tests/publisher/test_publisher.py` and `tests/replay/test_scorer.py`.
- **Script:** `country/estimator_failure.py`
