# An export by hour gave a sensor the position and role that it got only later

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** With several cells, an hour's row had the position from an edit made after the hour began.
- **Cause:** All cells' lists were ordered by their distance from the last edit of any cell, and a later list beat the one in
  force.
- **Fix:** Each list has its own range of windows, and those in force at the period's start come first.
- **Test:** `tests/api/test_missed_edits.py::test_an_hours_export_gives_each_sensor_the_position_that_it_had_as_the_hour_began`.
- **Script:** `export-gives-past-hours-a-later-position.py`
