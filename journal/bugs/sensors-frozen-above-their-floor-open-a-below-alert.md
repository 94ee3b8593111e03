# Sensors that froze above their floor opened a `below` alert

- **Found by:** A model tester, in looking for the harmless twin of frozen sensors.
- **How it showed:** Visibility sensors that had rested at 50 m froze at 300 m. They were believed, and the fog alert opened.
- **Cause:** Under a `below` rule any standstill counted as a floor, even for a sensor that had shown a lower one.
- **Fix:** A value that is over two margins above the sensor's known floor is no floor.
- **Open:** Sensors that have shown no floor are still believed, as fog sends the same. So is a standstill of half the kind's sensors or more, which is taken for their habit.
- **Test:** `tests/screening/test_frozen.py::test_sensors_that_freeze_far_above_their_known_floor_open_no_below_alert`.
