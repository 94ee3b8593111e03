# A node went on serving a window that `window_days` had deleted

- **Found by:** A model tester.
- **How it showed:** Three nodes answered 200, 404 and 404 for one window.
- **Cause:** A cached block was confirmed by its serial, which an expired stub keeps.
- **Fix:** A read of a cached window first looks whether its span has expired.
- **Cost:** One look at the index for each read by time outside the newest span.
- **Test:** `tests/archive/test_answers.py::test_a_window_that_was_read_before_it_expired_is_gone_too`.
- **Script:** `deleted-window-is-served-from-cache.py`.
