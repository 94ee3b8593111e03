# `Client.latest()` stayed on a retracted window

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** After a leap of all clocks it gave tomorrow's window as the newest.
- **Cause:** It keeps the highest window that it has seen, since caches may be behind.
- **Fix:** When an answer is behind, it asks whether its own window is still published, by a route that no cache keeps.
- **Test:** `tests/client/test_whole_answers.py::test_latest_leaves_a_window_that_has_been_retracted`.
- **Script:** `latest-sticks-to-retracted-window.py`
