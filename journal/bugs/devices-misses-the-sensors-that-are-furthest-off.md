# On a site, `devices` missed the sensors that were furthest off

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** Thermometers 6 and 15 °C too high had `too_few_hours`.
- **Cause:** Suspect hours were blanked, and a sensor that far off is suspect.
- **Fix:** A sensor is judged by all that it read. Suspect hours are left out only of its neighbours' median.
- **Test:** `tests/quality/test_devices.py::test_a_sensor_is_judged_by_its_suspect_hours_too`.
- **Script:** `devices-misses-the-sensors-that-are-furthest-off.py`
