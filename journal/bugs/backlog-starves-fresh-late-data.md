# A slightly late fleet raised no alert behind another district's backlog

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Its readings were applied 45 s after their close, past the 30 s that verdicts look back.
- **Cause:** Only the last two windows went ahead of a backlog.
- **Fix:** So do those of the last minute.
- **Test:** `tests/replication/test_overload.py::test_a_report_that_is_half_a_minute_late_goes_before_an_older_backlog`
- **Script:** `backlog-starves-fresh-late-data.py`
