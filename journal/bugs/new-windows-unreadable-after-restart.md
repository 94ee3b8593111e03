# After a restart with one node down, new windows could not be exported

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** The export exited 2, and history with a far `to` got 503.
- **Cause:** Both first counted whole spans, which began before the windows that can be confirmed.
- **Fix:** They count from the first window that is asked for.
- **Test:**
  `tests/client/test_whole_answers.py::test_new_windows_are_exported_and_paged_while_old_ones_cannot_be_confirmed`.
- **Script:** `new-windows-unreadable-after-restart.py`
