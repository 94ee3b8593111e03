# A held message's older readings were dropped once their setting came

- **Found by:** A model tester.
- **How it showed:** Of 12 stored readings that waited for `time_zone`, none counted.
- **Cause:** A held message noted only the sensors that it had given, and not the readings.
- **Fix:** It notes each reading's time too. If the setting has moved a reading that counted, the sensor's others cannot be told from it, and go to `uncounted.csv`.
- **Test:** `tests/hub/test_holding.py`: the first two.
