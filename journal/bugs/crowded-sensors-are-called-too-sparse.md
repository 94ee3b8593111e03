# Sensors on a crowded rack were called too sparse

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** With 30 within 100 m, all were `sparse`, and drift was missed.
- **Cause:** The 24 nearest were found before those on the same spot were dropped.
- **Fix:** It counts those on the spot first, and asks for the 12 after them.
- **Test:** `tests/quality/test_devices.py::test_sensors_on_one_rack_are_compared_with_those_beyond_it`.
- **Script:** `crowded-sensors-are-called-too-sparse.py`
