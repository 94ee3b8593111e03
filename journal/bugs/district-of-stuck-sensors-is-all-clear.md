# A district whose sensors are all known to be stuck is `clear: true`, with no `dark`

- **Found by:** A model tester.
- **How it showed:** In `district-of-stuck-sensors-is-all-clear.py`, which passed at 3e6476cb.
- **Cause:** Suspects' readings counted as sight.
- **Fix:** `dark` goes by sound readings at their own pace (8961c8ad).
- **Test:** `tests/alerts/test_all_clears.py::test_a_district_with_no_sound_sensor_of_a_kind_is_dark_until_they_recover`.
