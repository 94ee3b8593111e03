# A place gets an all-clear while the sensors at the place still read the smoke

- **Found by:** A model tester.
- **How it showed:** In `suspects-at-a-place-do-not-hold-its-alert.py`, which passed at 3e6476cb.
- **Cause:** Suspects counted by their share of the district, not by their weight at the place.
- **Fix:** Every all-clear rests on one test of sound readings (8961c8ad).
- **Test:** `tests/alerts/test_all_clears.py::test_suspects_in_the_yard_hold_the_schools_alert_and_are_named_until_they_are_muted`.
