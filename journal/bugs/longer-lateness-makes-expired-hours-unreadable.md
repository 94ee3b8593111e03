# A longer `lateness_days` made expired hours unreadable

- **Found by:** A model tester.
- **How it showed:** Hours that `window_days` had left got 503 for good.
- **Cause:** Missed windows came within reach again, and were filled in. In an expired span that changes the serials, and
  the sums cannot be made again.
- **Fix:** No window of an expired span is filled in.
- **Cost:** None. Hours that it has already struck can be read only with `vicinal sql`.
- **Test:** `tests/archive/test_keeping.py::test_a_longer_lateness_fills_no_window_of_an_expired_span`.
