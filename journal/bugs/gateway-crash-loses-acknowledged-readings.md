# A gateway's crash lost what it had confirmed

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** A kill half a second after a 202 or a PUBACK lost 8 of 8 readings. One 15 s after a backlog lost
  46,038 of 60,000.
- **Cause:** Messages were confirmed on arrival, and then held only in memory.
- **Fix:** They are written to a log and synced first, with their time of arrival and its clock, and filed again after a
  crash. The log holds parsed readings, so a change of `inputs.toml` cannot alter them. A file is deleted once synced
  reports hold all its readings. Syncs are shared and never put off, since a sender that waits for each answer would be
  slowed by any delay.
- **Test:** `tests/gateway/test_intake.py::test_a_confirmed_reading_outlasts_any_number_of_crashes`,
  `tests/gateway/test_intake.py::test_a_confirmed_backlog_outlasts_a_crash_in_its_midst_and_then_leaves_the_log`,
  `tests/gateway/test_inputs.py::test_a_failed_disk_stops_no_message_until_memory_is_full_and_then_the_broker_keeps_them`.
- **Script:** `gateway-crash-loses-acknowledged-readings.py`, `gateway-crash-loses-backlog-taken-earlier.py`
