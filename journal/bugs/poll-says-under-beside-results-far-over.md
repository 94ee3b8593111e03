# A slow district read `under` while its own results were far over

- **Found by:** A model tester, by replay, during the work on 0.3.3. 0.3.2 does the same.
- **How it showed:** Smoke covered a town just after a round of its slow sensors. A district with no quick one was estimated
  at 328 to 497, yet its verdict was `under`, at 16 to 30, for 4.3 minutes.
- **Cause:** A poll of the span's readings replaces the average of the results, which usually lag. Here they led, since other
  districts' quick sensors had shown the smoke.
- **Fix:** None at first.
- **An attempt that failed:** The poll's bound was made to meet that of the results. Wrong verdicts fell from 26 windows to 6,
  and the first warning came no sooner. But after a clean round the results lag, so the all-clear missed its round, which
  `test_a_fleet_that_sends_all_at_once_lacks_no_data_and_clears_by_its_second_clean_round` forbids. Telling a lead from a
  lag needs the results since the last reading, which an average does not keep apart.
- **Test:** `tests/alerts/test_slow_towns.py::test_old_readings_do_not_say_under_where_the_districts_own_results_are_far_over`,
  an expected failure
- **Closed** ([how](../alerts-disagreement.md))**:** Results that are over now lead, with a bound that takes in the poll's,
  so they warn. Slow fleets clear later.
