# A move to a machine with a longer uptime dropped the saved window

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** The window that SIGTERM had saved was dropped as dated in the future.
- **Cause:** Origins of different boots were compared, and the later was taken for a clock that was ahead.
- **Fix:** Nothing is dropped for its date, and origins are no longer compared. Another clock's record is passed over
  only if its window had ended by that clock before it can have by this one.
- **Test:** `tests/gateway/test_proof.py::test_a_window_that_two_boots_share_is_whole_once_both_are_proved`.
- **Script:** `moved-data-folder-drops-open-window.py`
