# AirGradient's −1 for a failed dust sensor was an exact reading

- **Found by:** A model tester.
- **Cause:** The range allows small negative values, which reference instruments give.
- **Fix:** Exactly −1 in a JSON field of PM waits until `missing` says which it is. Refusing it would lose an instrument's real −1.
- **Test:** `tests/gateway/test_declared.py::test_dust_of_minus_one_waits_until_the_settings_say_whether_it_marks_a_failure`.
