# A gateway bounded its noisy sensors like their steady siblings

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Cheap sensors that got one reading in ten through held 71% at 95%.
- **Cause:** The shape of the variogram and the calibration came from the siblings, since a sensor with one reading a
  window cannot be held out.
- **Fix:** What a sensor changes across its gaps, beyond the usual sensor, is taken as white noise, and sets a floor
  under its variance. The floor allows for how few changes it rests on.
- **Tried first:** Without that allowance it held 90% to 92%.
- **Test:**
  `tests/publisher/test_missed_readings.py::test_a_noisy_sensor_that_is_seldom_heard_is_not_bounded_like_its_steady_siblings`.
- **Script:** `gateway-narrows-its-noisier-sensors.py`
