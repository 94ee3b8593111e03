# Every configuration, even a mute, kept its own copy of the cells

- **Found by:** A model, reading 0.3.3. It measured 2 MB each at a million sensors.
- **Cause:** Every header repeats each cell's gateways. The index of sensors' districts was also kept for each configuration.
- **Fix:** Equal lists are shared cell by cell, and the index belongs to the sensor list. With 400 gateways, an edit that
  changes nothing kept 81 kB, and now keeps under 10.
- **The rest:** Each edit's retired sensors, labels, calibrations and boundaries also stayed, once read. They are now freed when later
  configurations have replaced them. Only lists of places stay.
- **Test:** `tests/site/test_chain.py`
