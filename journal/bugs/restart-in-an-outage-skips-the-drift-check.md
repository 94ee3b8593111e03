# A restart in an outage let a drifted backlog pass unjudged

- **Found by:** A model tester, on 0.3.1.
- **How it showed:** A cut-off gateway drifted 9 s behind, and its process restarted under a minute before the link came
  back. The backlog was exact under the wrong times.
- **Cause:** The clock was judged before sending only after a minute without an answer, counted from the process's start.
- **Fix:** It is also judged before the first report after each start.
- **Cost:** One round trip after a start.
- **Test:** `tests/gateway/test_restart.py::test_the_clock_is_judged_before_the_first_report_after_a_start`.
- **Script:** `restart-in-an-outage-skips-the-drift-check.py`
