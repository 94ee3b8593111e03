# Exported hours and days had a moved sensor's new position

- **Found by:** A model tester, on 0.3.0.
- **How it showed:** After a move of 500 m, an earlier hour had the old position by window and the new one by hour.
- **Cause:** Coordinates came from the newest list that had the id, even one that was not due.
- **Fix:** `/v1/cells` dates each list, and a period takes the one in force at its start. A sensor that was added
  within the period takes the next.
- **Test:** `tests/client/test_whole_answers.py::test_an_hour_or_day_is_exported_at_the_place_where_the_sensor_then_stood`.
- **Script:** `export-puts-old-hours-at-new-place.py`
