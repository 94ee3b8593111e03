# `import` took WeeWX's Fahrenheit for Celsius

- **Found by:** A model tester.
- **How it showed:** 50 °F was 50 °C, beside a `usUnits` of 1.
- **Cause:** A unit was looked for only in texts.
- **Fix:** `usUnits` gives each row's unit of temperature, and any other code for a unit needs `--unit`. See [the decision](../import-hints.md).
- **Cost:** None.
- **Test:** `tests/recording/test_clues.py::test_weewx_gives_each_rows_system_of_units`.
- **Script:** `weewx-fahrenheit-is-published-as-celsius.py`.
