# `export --step day` wrote the wrong day

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** With hourly windows in Asia/Kolkata, 4 January gave 5 January.
- **Cause:** `--from` and `--to` were rounded up to windows, also for hours and days.
- **Fix:** Hours and days are asked for by the times as given.
- **Test:**
  `tests/client/test_whole_answers.py::test_an_export_by_day_has_the_days_asked_for_although_they_begin_within_a_window`.
- **Script:** `export-shifts-days.py`
