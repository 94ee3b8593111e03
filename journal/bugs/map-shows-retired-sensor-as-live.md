# The map showed a retired sensor's last value as exact and live

- **Found by:** A model tester, in Chromium, on 0.2.0.
- **How it showed:** It did so 30 minutes after the edit.
- **Cause:** The API gives a retired id's last result, and the page took it for the newest.
- **Fix:** If the city has moved past a result, the page asks whether the id is still listed, and says `retired`, with
  the age.
- **Test:** `tests/web/test_truthfulness.py::test_an_edit_retires_a_chosen_sensor_and_widens_the_whole_city`.
