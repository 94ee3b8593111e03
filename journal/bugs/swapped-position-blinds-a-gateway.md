# One sensor with latitude and longitude swapped made its whole gateway unknown

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Its 16 siblings were unknown throughout an outage.
- **Cause:** It dragged its cluster's middle hundreds of kilometres from every live sensor.
- **Fix:** The estimator takes a sensor to stand at its gateway if it is listed over 20 km, and ten times the city's
  radius, away.
- **Test:**
  `tests/estimator/test_doubts.py::test_a_sensor_that_is_listed_far_away_by_mistake_does_not_blind_its_gateway`.
- **Script:** `swapped-position-blinds-a-gateway.py`
