# A sensor whose retirement was scheduled could not be muted

- **Found by:** A model tester, on 0.3.0.
- **How it showed:** `mute add` said that the list had no such sensor, though it was still published and judged.
- **Cause:** It looked only in the newest list.
- **Fix:** It looks in every list from the present one on.
- **Test:** `tests/admin/test_scheduling.py::test_a_sensor_can_be_muted_until_its_scheduled_retirement`.
- **Script:** `scheduled-retirement-blocks-mute.py`
