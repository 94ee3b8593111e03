# A conflict that came late was forgotten

- **Found by:** A model tester, on unreleased 0.3.0.
- **How it showed:** A window with two values under one stamp was exact.
- **Cause:** The doubt was noted on a window that had been read back from the spool, and that nothing kept.
- **Fix:** A new doubt keeps the window open, and spools it again.
- **Test:** `tests/gateway/test_completeness.py::test_a_conflict_that_comes_late_is_not_forgotten`.
- **Script:** `late-conflict-is-forgotten.py`
