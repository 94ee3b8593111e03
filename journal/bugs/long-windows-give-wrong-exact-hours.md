# With long windows, exact hours held other hours' readings

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** With windows of two hours, 00:00 to 01:00 was an exact 50, for a true 10.
- **Cause:** A period holds the windows that start in it, but was labelled with its own ends.
- **Fix:** A step that is shorter than the window is refused. Any other period gives the extent of its windows.
- **Test:** `tests/api/test_history.py::test_a_step_that_is_shorter_than_the_window_is_refused`.
- **Script:** `long-windows-give-wrong-exact-hours.py`
