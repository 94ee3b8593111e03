# In a week-old small network, a sensor that was never heard left its district's bound narrow

- **Found by:** A model tester, on the fix for far groups.
- **How it showed:** One of a district's four thermometers was never heard, and read 2 °C high. It was unknown, but the
  district's bound held 5 to 64%.
- **Cause:** The Kalman filter has a variance for a sensor that it has not learned, and the district believed it.
- **Fix:** Such a sensor counts as having no past: its district allows for it, or is unknown if they are over a tenth.
- **Test:**
  `tests/estimator/test_grounds.py::test_a_week_old_small_networks_district_allows_for_sensors_that_were_never_heard`.
- **Script:** `unknown-sensor-leaves-its-district-narrow.py`
