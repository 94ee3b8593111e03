# A reader in `wait` missed a window that a recut published

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** It got `not_published` for a window that could be read.
- **Cause:** The cells were chosen once, before the wait.
- **Fix:** They are chosen again if the window leaves them.
- **Test:** `tests/api/test_recuts.py::test_a_reader_that_waits_gets_the_window_of_a_plan_that_comes_meanwhile`.
- **Script:** `wait-misses-window-of-new-plan.py`
