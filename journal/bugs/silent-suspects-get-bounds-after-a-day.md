# A suspect that was silent for over a day got a narrow bound at its neighbours' level

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Thermometers in a cold hollow were unknown for a day, and then 4 °C outside their bounds.
- **Cause:** The screen dropped their last reading after a day, and only that made their rows unknown.
- **Fix:** A silent suspect is unknown, and its district has room for its last reading, until it is heard or retired.
- **Test:**
  `tests/publisher/test_views.py::test_a_suspect_that_has_been_silent_for_days_is_unknown_and_its_district_has_room_for_it`.
- **Script:** `silent-suspects-get-bounds-after-a-day.py`
