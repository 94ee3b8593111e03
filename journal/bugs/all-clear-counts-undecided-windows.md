# An all-clear counted undecided windows

- **Found by:** A model tester, on the unreleased 0.3.0.
- **How it showed:** Half of `clear_s` had not been surely under.
- **Cause:** To shorten alerts, only the last minute had to be.
- **Fix:** All of `clear_s` must again be under at 99% confidence, as in 0.2.0. Alerts in outages stay open longer for
  it.
- **Cost:** Alerts are held open as long as in 0.2.0, and a little longer where bounds have since widened.
  `journal/alerts-verdicts.md` has the minutes.
- **Test:** `tests/alerts/test_evaluator.py::test_doubt_on_the_safe_side_does_not_count_toward_the_clear_time`
- **Script:** `all-clear-counts-undecided-windows.py`
