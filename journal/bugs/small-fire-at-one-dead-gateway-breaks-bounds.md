# A fire that was narrower than the stated one broke the bounds of one dead gateway

- **Found by:** A model tester, on 4dece0a. An earlier check had found the same at two silent sensors within 60 m of live ones.
- **How it showed:** Smoke of 200 µg/m³ and 60 m lay on 16 silent sensors. Bounds held 12% of the time, and the verdict was `under` with the air at 108.
- **Cause:** The room was for one width. Where that would have shown at a live sensor there was none, though a narrower source could hide.
- **Fix:** `plume.narrow` tries the widest source that can hide at each silent sensor, down to 10 m. Suspects get the room of silent sensors.
  A property test then found that a district's bound halved as its outage grew past 100 sensors. That part of its room now fades up to 400.
- **Cost:** [Most of what bounds have gained in width](../bounds-where-little-is-known.md#what-each-fix-costs). The sensors of one dead gateway now have wider upper bounds than those of twelve.
  One dead sensor adds up to 330 µg/m³ to its district's sum, so in air of 10 a district of under 13 sensors is undecided at 35.5.
  That is needed: the sensor and its district are then the run's only estimates, and a source on it would make them all miss, with the district truly over.
- **Test:** The story `narrow` in `tests/estimator/test_stories.py`, and `test_knowing_less.py::test_hiding_more_neighbours_never_narrows_a_districts_bound`.
- **Script:** `small-fire-at-one-dead-gateway-breaks-bounds.py`
