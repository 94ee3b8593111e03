# Fahrenheit that a message stated was published as °C

- **Found by:** A model tester.
- **How it showed:** 50 °F was an exact 50 °C under `imperial.temp`, `tmpf`, `tempinf`, `temperature.F`, `units = "us"`, `u`
  and `[50, "°F"]`.
- **Cause:** A unit was sought only in the field's own name, and under keys with a word for a unit.
- **Fix:** A key on the value's path may be a unit or `imperial`. SenML's `u` and the second of a pair count if they are a
  known unit.
- **Cost:** None.
- **Test:** `tests/gateway/test_statements.py::test_fahrenheit_is_heeded_however_a_message_says_it`.
- **Script:** `stated-fahrenheit-is-published-as-celsius.py`.
- **Then:** A second tester found that another value's unit `uS` made 35 °C into 1.67. A system of units now counts only outside other measurements, and after any stated unit.
