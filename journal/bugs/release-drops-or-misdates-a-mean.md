# `release --shift` published a mean as another hour's, or dropped it

- **Found by:** A model tester.
- **How it showed:** A gateway's clock was 85 minutes behind. The mean of 13:25 to 14:25 became the exact one of 13:00 to
  14:00. At 100 minutes it was dropped as lying in the future.
- **Cause:** The shift was rounded to whole periods, and only after the check that it had a place.
- **Fix:** It is rounded first, and only within the slack of a stamp. Otherwise the mean stays withheld.
- **Cost:** None.
- **Test:** `tests/gateway/test_withheld.py::test_a_mean_stays_withheld_unless_it_is_moved_by_whole_periods`.
- **Script:** `release-drops-or-misdates-a-mean.py`.
