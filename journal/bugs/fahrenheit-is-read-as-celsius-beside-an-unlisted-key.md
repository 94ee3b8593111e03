# 41 °F was read as 41 °C beside a statement that no list had

- **Found by:** A model reviewer, and a model tester with WeeWX and Ecowitt payloads.
- **How it showed:** `"symbol": "°F"`, `"fahrenheit": true`, `"metric": false`, `usUnits: 1` and `tf_co2` each gave an exact Fahrenheit number as Celsius. So did 0.04 ppm under `o3`, as µg/m³.
- **Cause:** A value was in its kind's unit unless a statement was recognised and traced to it. Codes and switches were not statements.
- **Fix:** The default is turned round. Any sign, by `core/hints/signs.py`, holds the value back until `unit` is declared. `usUnits` is read. See [declared inputs](../declared-inputs.md).
- **Cost:** A Celsius value beside a screen's, a GPS's or a dew point's Fahrenheit, or beside a numeric `unit`, now needs one line. So does `o3`.
- **Test:** `tests/gateway/test_declared.py::test_a_value_beside_a_sign_of_fahrenheit_waits_until_its_unit_is_declared`, and `test_devices.py`.
- **Script:** `weewx-fahrenheit-is-published-as-celsius.py`.
