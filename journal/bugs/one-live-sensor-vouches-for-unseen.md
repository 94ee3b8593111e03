# One live sensor vouched for sensors that were never heard

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Bounds had next to no width, and held 0.3% of the time.
- **Cause:** With one column there is no sample of the spread between places, and the fit took that for no spread.
- **Fix:** A sensor that was never heard is unknown until four places have been heard, with some spread between them,
  and unless it is as near to them as they are to each other.
- **Test:** `tests/estimator/test_grounds.py::test_a_pole_or_two_do_not_vouch_for_sensors_that_were_never_heard`.
- **Script:** `one-live-sensor-vouches-for-unseen.py`
