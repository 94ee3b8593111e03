# An alert whose hold spanned a missed window was late

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** With one node down and another restarted, it came 30 s late.
- **Cause:** The window counted only once it was filled in, which needed the third node.
- **Fix:** The builder drafts a missed window from the reports that wait on its disk, and judges that. It does so only
  while a district is over with no alert open.
- **Attempts that failed:** Counting every missed window as over. That opened false alerts: see
  `outage-of-nodes-skips-the-hold.md`.
- **Test:**
  `tests/alerts/test_forks.py::test_a_missed_window_counts_toward_a_hold_at_once_but_only_if_its_reports_were_over`, and
  `tests/alerts/test_worker.py::test_a_worker_completes_a_hold_with_the_reports_of_windows_that_have_no_block`
- **Script:** `hold-over-missed-window-is-late.py`
