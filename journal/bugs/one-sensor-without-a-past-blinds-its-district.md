# One sensor with no past made its district unknown in an outage

- **Found by:** A model tester, on the first fix.
- **How it showed:** A district of 48 was unknown, although 47 had estimates.
- **Cause:** Any sensor that lacked grounds took away its district's joint error.
- **Fix:** Up to a tenth count as typical of their place.
- **Test:** `tests/estimator/test_grounds.py::test_a_few_sensors_with_no_past_leave_their_district_known_in_an_outage`.
- **Scripts:** `one-sensor-without-a-past-blinds-its-district.py`, `dead-sensor-in-clean-air-blinds-its-district.py`
