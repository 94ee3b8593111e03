# A fast device's equal undated readings were merged

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** Readings that averaged 20 were exact at 30.
- **Cause:** Equal values under one tick had one stamp, and those under neighbouring ticks passed for copies.
- **Fix:** Each equal reading in a tick gets a stamp 1 ms later. A sensor is judged fast by its ticks. If a slow one's mean depends on whether such a reading is a copy, it is not exact.
- **Test:** `tests/hub/test_undated.py::test_a_fast_devices_equal_readings_each_count`.
- **Script:** `fast-devices-equal-undated-readings-are-merged.py`
