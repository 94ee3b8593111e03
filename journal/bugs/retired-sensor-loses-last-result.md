# A retired sensor lost its last result when its return was called off

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** `/v1/sensors/{id}` said that it had no result yet.
- **Cause:** Only the newest run of configurations that list it was searched, and that had no window.
- **Fix:** The search goes on to earlier runs.
- **Test:** `tests/api/test_recuts.py::test_a_retired_sensor_keeps_its_last_result_when_its_return_is_called_off`.
- **Script:** `retired-sensor-loses-last-result.py`
