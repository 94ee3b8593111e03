# A mute that ran out in silence kept its district undecided, and held an alert open

- **Found by:** A model tester, on the first fix.
- **How it showed:** The screened bound had room for a dead sensor's last reading, for good.
- **Cause:** The sensor was no longer listed, so alerts were given the view as read.
- **Fix:** Such a mute lasts until the sensor is heard.
- **Test:**
  `tests/publisher/test_views.py::test_a_mute_that_ends_in_silence_leaves_room_in_the_district_until_the_sensor_is_heard`.
- **Scripts:** `ended-mute-keeps-district-undecided.py`, `ended-mute-holds-alert-open.py`
