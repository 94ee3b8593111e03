# A silent gateway's bounds forgot what its sensors do every night

- **Found by:** A model tester, on 4dece0a.
- **How it showed:** A park was 2.8 °C colder than the streets on three nights. With its gateway dead on the fourth, bounds held 33% to 76% of the time.
- **Cause:** The history's old blocks are too long to show a night, and the kernel is that of the whole cell.
- **Fix:** `intervals.habits` keeps eight days of hourly means, and a bound reaches as far as its sensor has stood from those around.
  The first version missed in 5 of 60 fresh stories, from seed 5000000. It counted a sensor's pace from its estimate, which soon returns to the usual, and gave a habit seen once as little
  slack as one seen for a week. The pace now counts from where the sensor last stood, and the slack falls with the days seen. All of the next 160 stories held.
- **Cost:** 384 bytes for each sensor, and [much width among sunlit thermometers](../bounds-where-little-is-known.md#what-each-fix-costs). Leaving out habits that keep to another time of day
  won back only a tenth there, so it was dropped.
- **Test:** The story `habit` in `tests/estimator/test_stories.py`, and `test_knowing_less.py::test_a_habit_outlasts_a_recut`.
- **Script:** `bounds-forget-a-places-daily-habit.py`
