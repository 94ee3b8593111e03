# `Silent since` was wrong after 360 windows

- **Found by:** A model tester, in Chromium, on 0.2.0.
- **How it showed:** A gateway that had been dead for 8 minutes was silent `for 6 min`, in `/v1/status` too.
- **Cause:** Further back, only one window in 360 was looked at.
- **Fix:** The span in which a silence began is read window by window.
- **Test:** `tests/api/test_status.py::test_a_long_silence_is_dated_to_its_first_window`.
