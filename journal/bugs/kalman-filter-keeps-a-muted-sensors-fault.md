# A week-old small network carried a fault into the screened view

- **Found by:** A model, following a tester's lead, on 0.3.0.
- **How it showed:** A thermometer read 2.8 °C high, and was muted. Its screened estimate stayed as high, and neither its
  bound nor its district's ever held. Alerts go by that view.
- **Cause:** The history dropped a faulty sensor's past, but the Kalman filter kept it.
- **Fix:** The filter starts again, as it does after a calibration, and the kernel serves for that week.
- **Test:**
  `tests/estimator/test_grounds.py::test_a_week_old_small_network_does_not_carry_a_muted_sensors_fault_into_its_estimate`.
