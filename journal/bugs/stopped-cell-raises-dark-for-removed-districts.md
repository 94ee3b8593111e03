# A stopped cell raises `dark` for districts that were renamed or removed

- **Found by:** A model tester.
- **How it showed:** In `stopped-cell-raises-dark-for-removed-districts.py`, which passed at 3e6476cb.
- **Cause:** The detector took every district that the cell had ever had.
- **Fix:** It leaves out those that are gone (24038b5e).
- **Test:** `tests/alerts/test_stoppages.py::test_a_district_that_was_renamed_is_not_dark_under_its_old_name`.
