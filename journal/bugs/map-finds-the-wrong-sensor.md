# The map found sensors in a list that was not due, or in the wrong cell

- **Found by:** A model tester, on 0.3.0.
- **How it showed:** A retired sensor whose return was scheduled was shown as exact and live. Find missed a live one whose
  retirement was scheduled, and went to the wrong sensor of an id that two cells share.
- **Cause:** The search used the plan's last edit, and stopped at the first cell with the id.
- **Fix:** It uses the configuration of the newest confirmed window, looks in every cell, and goes by the kind on show.
- **Test:** `tests/web/test_routes.py::test_sensors_are_found_by_the_list_on_show_and_not_by_one_that_is_scheduled`, and the
  one before it.
- **Script:** `map-finds-the-wrong-sensor.py`
