# A gateway that was ahead moved an early sensor's stamps

- **Found by:** A model tester.
- **How it showed:** With a sensor 6 s fast and the gateway 40 s ahead, four windows were exact with readings stamped 40
  s later.
- **Cause:** Any stamp over 4.25 s ahead of the true time was taken for the gateway's.
- **Fix:** It must also lie nearer the wrong clock's time than the true one. Otherwise it is withheld.
- **Cost:** Such a backlog needs `stamped_by`, or `vicinal release`.
- **Test:** `tests/gateway/test_withheld.py::test_a_slightly_fast_sensors_stamps_are_not_moved_by_its_gateways_error`.
- **Script:** `early-sensors-stamps-are-moved-by-the-gateways-error.py`.
