# An added sensor's late readings were dropped if its gateway heard of it late

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** The sensor was added while the uplink was down. Its backlog was answered 202, and none of it
  counted.
- **Cause:** The gateway moved the new list's start to the next window, since earlier windows were stored in the old
  list's order.
- **Fix:** The nodes send a schedule: the gateway's sensors, kinds and lateness in each configuration within
  `lateness_days`, each from its first window. A stored window is moved to its own list's rows when it is opened again.
- **Test:** `tests/gateway/test_terms.py::test_a_sensor_that_the_gateway_heard_of_late_gets_its_backlog_in`.
- **Script:** `added-sensors-backlog-dropped.py`
