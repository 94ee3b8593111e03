# A late extra reading was averaged into the next window

- **Found by:** A model tester, on unreleased 0.3.0.
- **How it showed:** That window had one reading of 20, and was exact at 260.
- **Cause:** The fix for jitter at a window's edge moved any reading of the last half period on, whether or not the next
  period was free.
- **Fix:** Only a stamp within jitter of the boundary, and in step with its sensor, is moved, and only to a free period.
  If the period then gets a reading of its own, the moved one gives way, with a notice.
- **Test:**
  `tests/gateway/test_completeness.py::test_an_extra_reading_that_comes_late_is_not_averaged_into_the_next_window`.
- **Script:** `late-reading-is-averaged-into-the-next-window.py`
