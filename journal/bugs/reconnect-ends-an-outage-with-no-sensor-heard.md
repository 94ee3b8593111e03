# A reconnection to the broker ended an outage

- **Found by:** A model tester, at 1a80009a.
- **How it showed:** Dead sensors had left dated, retained messages. After a cut of 2 s their outage was past.
- **Cause:** Any message counted as hearing its sensor.
- **Fix:** Once all sensors are overdue, a reading with the stamp of the last brings none back, by whichever input it comes.
- **Cost:** Three small array operations a window.
- **Test:** `tests/gateway/test_arrivals.py::test_a_repeat_of_its_last_reading_brings_no_overdue_sensor_back`.
- **Script:** `reconnect-ends-an-outage-with-no-sensor-heard.py`.
