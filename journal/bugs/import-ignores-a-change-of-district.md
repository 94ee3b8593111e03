# `import` filed a sensor under its first row's district for all time

- **Found by:** A model tester, on 0.3.2.
- **How it showed:** A sensor's rows named one district for a minute and then another. A replay gave the second an exact
  10, where the rows gave 40.
- **Cause:** Only a device's first row made its entry in the sensor list. Later rows were compared with it by position alone.
- **Fix:** A row that names another district is refused, as one that moves is. A gateway may still differ between rows,
  since it changes no value, and LoRaWAN devices are heard by several.
- **Test:** `tests/recording/test_importer.py::test_a_sensor_that_changes_its_district_is_refused`.
