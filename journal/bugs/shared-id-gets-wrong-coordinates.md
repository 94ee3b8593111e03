# A sensor was given the position of another with its id

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** GeoJSON and `export --coordinates` were some 600 m off.
- **Cause:** Positions were looked up by id alone.
- **Fix:** They are looked up by id and kind.
- **Test:** `tests/client/test_whole_answers.py::test_each_sensor_of_an_id_is_exported_once_and_at_its_own_place`.
- **Script:** `shared-id-gets-wrong-coordinates.py`
