# A daily rule sends nothing when its district is over by suspect sensors

- **Found by:** A model tester.
- **How it showed:** In `daily-rule-tells-nobody-of-its-suspects.py`, which passed at 3e6476cb.
- **Cause:** A daily verdict was never marked as disputed.
- **Fix:** Daily rules tell of suspects (8961c8ad).
- **Test:** `tests/heat/test_days.py::test_suspects_that_decide_a_day_are_told_of_and_only_their_own_mute_releases_it`.
