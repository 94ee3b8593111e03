# A dense fleet that sends every 15 minutes never got its all-clear

- **Found by:** A model tester, on 0.3.0.
- **How it showed:** After three hours at 10 µg/m³, the smoke alert was still open. So was that for heat.
- **Cause:** Sensors that were only between their readings counted as an outage, in which a fire could hide.
- **Fix:** One whose pauses are over five minutes gets room for a source only once it is overdue. So a fire that starts
  between its readings can exceed its bound until the next.
- **Test:** `tests/estimator/test_room.py::test_the_districts_of_a_slow_fleet_get_no_room_between_its_readings`.
- **Script:** `dense-15-minute-fleet-never-clears.py`
- **Closed:** The exemption now covers only districts. Sensors have room between their readings: see [the journal](../estimator-room.md).
