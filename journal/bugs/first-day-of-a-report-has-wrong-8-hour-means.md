# A report's first day had sure verdicts from 8-hour means that were cut short

- **Found by:** A model tester, on 0.4.0.dev1.
- **How it showed:** A highest mean of 107.5 was given as at least 129.9 and `over`, and one of 125 as at most 54.2 and `under`.
- **Cause:** The hours before the period were never read, and counted as absent even in the range. So did the hours that the period cuts off
  a day.
- **Fix:** Running means begin with the seven hours before the period. Where those are unknown, and for the hours that are cut off a day,
  the range allows any value.
- **Cost:** One more request for each cell. A report from the site's first hour has no `highest_8h_at_most`, and one with 18 to 23 hours of
  a day no `highest_day_at_most`.
- **Test:** `tests/report/test_agreement.py::test_a_running_mean_is_the_same_wherever_the_report_begins`, and the last two of
  `tests/report/test_figures.py`
- **Script:** `first-day-of-a-report-has-wrong-8-hour-means.py`
