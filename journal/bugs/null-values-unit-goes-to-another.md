# A missing value's unit, or a screen's, converted another value

- **Found by:** A model tester, at b2959b1c. 4dece0a was right, except for a screen's `temperature_unit`.
- **How it showed:** NO₂ of 20 µg/m³ was an exact 38.25 beside `"no": {"value": null, "unit": "ppb"}`. A Zigbee2MQTT thermometer whose screen showed °F had its 20 °C published as -6.67.
- **Cause:** Only numbers counted as fields, and `no` passed for a short form of `no2`. Zigbee2MQTT sends a screen's setting under the same names as others send a unit.
- **Fix:** A null is a field too, and a quantity's whole name is short for no other. `fahrenheit` beside `linkquality` is a screen's setting.
- **Cost:** None. Without `linkquality` nothing tells the two apart, and the key must be under `ignore`.
- **Test:** `tests/gateway/test_statements.py::test_the_unit_of_another_value_or_of_a_screen_converts_nothing`.
- **Scripts:** `null-no-gives-its-unit-to-no2.py` and `display-scale-converts-the-temperature.py`.
- **Then:** A second tester had a stated unit dropped beside an unrelated null. Only `"value": null` counts now. The unit of any other unknown field that is null casts doubt.
