# Room for a front held back the heat alerts of slow thermometers

- **Found by:** A model tester, on the fix for fronts in sparse networks.
- **How it showed:** Sound thermometers that send hourly got their heat alert up to an hour late, or never.
- **Cause:** A pause counted for at most five minutes, so a slower sensor was in an outage between its readings.
- **Fix:** A longer pause counts if the one before was as long. After a restart, the history's usual pause stands in.
- **Attempt that failed:** The history alone leaves out a slow sensor among fast ones, whose readings are too few.
- **Test:** `tests/estimator/test_room.py::test_the_districts_of_a_slow_fleet_get_no_room_between_its_readings`.
- **Script:** `front-room-holds-back-slow-fleets-heat-alert.py`
- **Closed:** The exemption now covers only districts. Sensors have room between their readings: see [the journal](../estimator-room.md).
