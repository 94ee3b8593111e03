# A partner's sensors outvote a district's members, and open false alerts all over the city

- **Found by:** A model tester.
- **How it showed:** In `partners-sensors-outvote-members-and-open-alerts.py`, which passed at 3e6476cb.
- **Cause:** Screening gave evidence the same vote as members.
- **Fix:** Evidence no longer outvotes members (8961c8ad).
- **Test:** `tests/alerts/test_all_clears.py::test_a_partners_warm_thermometers_outvote_nobody`.
