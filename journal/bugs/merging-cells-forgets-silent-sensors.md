# A recut that joined cells forgot silent sensors' levels

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Sensors that read 8 points above the town were estimated at the town's level, under narrow bounds.
- **Cause:** A new cell took the model of one earlier cell only, and a sensor with no past was taken to be typical.
- **Fix:** The other cells' histories are grafted on. A sensor whose past has been lost, as with `estimator.bin`, is
  unknown until it is heard.
- **Attempts that failed:** Unknown alone left the districts missing, since a few unknown sensors are bounded by the
  district's others.
- **Test:** `tests/estimator/test_grounds.py::test_cells_that_are_joined_bring_the_levels_of_all_their_silent_sensors`,
  `tests/node/test_publishers.py::test_a_silent_sensor_is_unknown_to_a_worker_that_has_lost_its_model`.
- **Script:** `merging-cells-forgets-silent-sensors.py`
