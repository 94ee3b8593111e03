# Filing the log again could lose or withhold confirmed readings

- **Found by:** The gateway's property test, written by a model, on unreleased 0.3.0.
- **How it showed:** Of 500 random stories of crashes, clock errors and changes of sensors, 21 lost a reading.
- **Cause:** There were four. A start did not sync what the crashed process had written, and still deleted the log.
  Clocks of later boots cast doubt on logged readings. A withheld window counted as exact, and took no more. And a wrong
  stamp could fall in a window whose list had since lost the sensor.
- **Fix:** A start syncs the spool's files. The log names the clocks that had ended when a message came. Withheld
  windows stay open, and under an earlier clock any list that has the sensor takes its reading.
- **Test:** `tests/gateway/test_exactly_once.py`,
  `tests/gateway/test_intake.py::test_a_boot_that_shows_the_time_of_logged_readings_casts_no_doubt_on_them`.
