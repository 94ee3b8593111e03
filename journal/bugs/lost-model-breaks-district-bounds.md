# After the model was lost, a district took its silent sensors for typical

- **Found by:** A model tester, on 0.2.0, by deleting `estimator.bin` on all nodes during an outage. Bounds held 69%.
- **How it showed:** 0.3.0 calls such sensors unknown. But a district of which they were under a tenth kept a narrow
  bound, which missed in every window if they read 3 °C from their neighbours.
- **Cause:** Nothing stood for how far a sensor with no past may lie from the rest.
- **Fix:** The district allows for a third of the kind's `margin`, beyond which such a sensor would have been suspect.
  A kind with no `margin` has only the model's own variance.
- **Test:**
  `tests/estimator/test_grounds.py::test_a_district_allows_for_a_few_sensors_whose_levels_were_lost_with_the_model`.
