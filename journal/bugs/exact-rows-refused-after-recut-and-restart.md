# The exact history of a sensor that a recut dropped was refused

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** With one node down and another restarted, it got 503.
- **Cause:** History begins by confirming the newest window of the sensor's last cell, which was too old for that.
- **Fix:** The end of that cell stands in for it.
- **Test:**
  `tests/api/test_recuts.py::test_the_exact_history_of_a_sensor_that_a_recut_dropped_is_served_after_a_restart`.
- **Script:** `exact-rows-refused-after-recut-and-restart.py`
