# With hourly sensors, `dark` is cleared with none of them back

- **Found by:** A model tester.
- **How it showed:** In `dark-clears-with-none-of-its-sensors-back.py`, which passed at 3e6476cb.
- **Cause:** By the code, nothing that ended darkness needed a reading.
- **Fix:** `dark` goes by sound readings at their own pace (8961c8ad).
- **Test:** `tests/alerts/test_darkness.py::test_hourly_sensors_are_not_dark_on_a_new_site_and_stay_dark_once_they_have_died`.
