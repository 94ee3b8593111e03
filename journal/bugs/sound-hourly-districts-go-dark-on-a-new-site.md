# On a new site, every sound district of hourly sensors goes `dark`

- **Found by:** A model tester.
- **How it showed:** In `sound-hourly-districts-go-dark-on-a-new-site.py`, which passed at 3e6476cb.
- **Cause:** By the code, a sensor of unknown pace was allowed only 15 minutes.
- **Fix:** `dark` goes by sound readings at their own pace (8961c8ad).
- **Test:** `tests/alerts/test_darkness.py::test_hourly_sensors_are_not_dark_on_a_new_site_and_stay_dark_once_they_have_died`.
