# `status` exited 0 while a new plan's cell had never published

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Half an hour after the plan began, with no window.
- **Cause:** A cell with no newest window was never overdue.
- **Fix:** It is timed from its first window, in the metrics too.
- **Test:** `tests/client/test_survey.py::test_a_new_cell_that_has_never_published_is_overdue`.
- **Script:** `status-exits-0-when-new-cell-never-publishes.py`
