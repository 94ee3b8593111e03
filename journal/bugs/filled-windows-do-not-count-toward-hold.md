# Filled-in windows did not count toward an averaging rule's hold

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** After a power cut of 35 s, the alert came 20 to 40 s late.
- **Cause:** Verdicts that were undecided because their average had a gap were never judged again.
- **Fix:** Such a verdict is marked. In a hold it is judged again, once its average is whole.
- **Test:**
  `tests/alerts/test_forks.py::test_verdicts_that_were_undecided_for_want_of_missed_windows_count_once_those_are_filled_in`
- **Script:** `filled-windows-do-not-count-toward-hold.py`
