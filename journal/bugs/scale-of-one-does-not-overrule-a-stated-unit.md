# `scale = 1` did not overrule a stated unit

- **Found by:** A model reviewer.
- **How it showed:** 21 °C beside a screen's `"temperature_unit": "fahrenheit"` became −6.1, although the field had `scale = 1`.
- **Cause:** A scale of 1 was also the default, so the parser could not tell that it had been given.
- **Fix:** `scale` and `offset` have no default. A stored scale of 1 from level 3 still means that none was given.
- **Test:** `tests/gateway/test_declared.py::test_a_declared_field_overrules_a_stated_unit`.
