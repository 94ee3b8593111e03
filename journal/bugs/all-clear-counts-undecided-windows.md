# An all-clear counted undecided windows

- **Found by:** A model tester, on the unreleased 0.3.0.
- **How it showed:** Half of `clear_s` had not been surely under.
- **Cause:** To shorten alerts, only the last minute had to be.
- **Fix:** All of `clear_s` must again be under at 99% confidence, as in 0.2.0. Alerts in outages stay open longer for
  it.
- **Cost:** In `benchmarks.alerts.levels` with seeds 1000-1003, false minutes went from 13 to 24 for heat and from 4 to 6
  for smoke. Missed minutes did not change.
- **Test:** `tests/alerts/test_evaluator.py::test_doubt_on_the_safe_side_does_not_count_toward_the_clear_time`
- **Script:** `all-clear-counts-undecided-windows.py`
