# After an outage of the nodes, a brief spike opened an alert

- **Found by:** A model tester, on the unreleased 0.3.0.
- **How it showed:** A spike of 40 s opened an alert that needs 60 s.
- **Cause:** Every missed window counted as over.
- **Fix:** A missed window counts only if it is over by its reports, and ends the hold if it is under.
- **Test:**
  `tests/alerts/test_forks.py::test_a_missed_window_counts_toward_a_hold_at_once_but_only_if_its_reports_were_over`, and
  `tests/alerts/test_worker.py::test_a_worker_completes_a_hold_with_the_reports_of_windows_that_have_no_block`
- **Script:** `outage-of-nodes-skips-the-hold.py`
