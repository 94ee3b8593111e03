# Estimates fell back to the level that a sensor had before it was swapped

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** After a step of 2 °C, twelve hours before an outage, bounds held 13 to 22%.
- **Cause:** Both methods revert to a sensor's long-run level.
- **Fix:** The distance that an estimate falls from a new level is added to its error. Pairs know a new level by its
  long-run deviation, and a kernel by a leap in the history. A step of under about three deviations can still pass for
  weather.
- **Attempts that failed:** Doubting every level that lay four usual steps out made bounds half as wide again in smooth
  weather. The leap alone missed steps that had been merged into one block.
- **Test:** `tests/estimator/test_doubts.py::test_a_bound_allows_for_the_level_that_a_sensor_had_newly_taken`.
- **Script:** `estimates-fall-back-to-replaced-sensors-level.py`
- **Closed:** The sensor list takes the date of a swap in `swapped_at`, and the old device's past is dropped:
  `tests/estimator/test_doubts.py::test_a_sensor_whose_swap_is_known_is_estimated_at_its_new_level`.
