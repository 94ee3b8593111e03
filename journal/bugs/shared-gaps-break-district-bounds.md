# District bounds missed when one-sensor gateways lacked the same minutes

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Districts held 65% to 92% at 95%.
- **Cause:** What gateways share was judged from the covariance inside each, which one sensor does not have.
- **Fix:** A sensor with no sibling in its district is taken to share up to half its variance, in proportion to how many
  of the district's sensors have gaps. Where the gaps are in fact independent, that raised the interval score by 38%.
- **Test:**
  `tests/publisher/test_missed_readings.py::test_gateways_of_one_sensor_that_miss_the_same_minutes_err_together`.
- **Script:** `shared-gaps-break-district-bounds.py`
