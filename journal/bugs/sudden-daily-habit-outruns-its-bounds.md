# A daily habit that set in at once outran its bounds

- **Found by:** A model tester, on [the fix for habits](bounds-forget-a-places-daily-habit.md).
- **How it showed:** A street closed at 22:30 every night, and fell by 8 dB. With its gateway dead from 22:25 to 23:00, bounds held about 60% of the time.
- **Cause:** A bound grew toward the habit at the pace of the hourly means, which took up to 48 minutes.
- **Fix:** Whatever a sensor did around this hour on an earlier day, it may do at once.
- **Cost:** Wider bounds early in an outage, around such hours. A step at an hour when none came before is still reached only at that pace.
- **Test:** `tests/estimator/test_knowing_less.py::test_bounds_hold_from_the_first_window_of_a_step_that_comes_every_night`.
- **Script:** `sudden-daily-habit-outruns-its-bounds.py`
