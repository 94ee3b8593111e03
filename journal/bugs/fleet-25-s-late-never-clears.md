# A fleet that was 21 to 30 s late never cleared

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Its verdict was `under`, but always lacked data.
- **Cause:** Three windows without readings counted as 30 s of silence, although readings kept arriving.
- **Fix:** If the last readings came late by up to 30 s, the windows since are taken to be like them.
- **Test:** `tests/alerts/test_fleets.py::test_a_fleet_that_is_up_to_30_s_late_lacks_no_data_and_clears`
- **Script:** `fleet-25-s-late-never-clears.py`
