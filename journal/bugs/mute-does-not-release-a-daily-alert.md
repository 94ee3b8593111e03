# Muting a broken sensor does not release a daily alert

- **Found by:** A model tester.
- **How it showed:** In `mute-does-not-release-a-daily-alert.py`, which passed at 3e6476cb.
- **Cause:** Each closed hour kept its suspects' room as one number, which was always added.
- **Fix:** Daily rules heed mutes (8961c8ad).
- **Test:** `tests/heat/test_days.py::test_suspects_that_decide_a_day_are_told_of_and_only_their_own_mute_releases_it`.
