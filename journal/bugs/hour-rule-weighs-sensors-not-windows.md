# The rule of three quarters counted sensors, not windows

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** An hour with 6 of 12 windows unknown had a mean, since its district had grown.
- **Cause:** Windows were weighted by their sensors.
- **Fix:** Both shares must reach three quarters. Such an old hour becomes unknown under its old version: no offset that
  cannot fall again would single it out.
- **Test:** `tests/results/test_rollup.py::test_three_quarters_of_the_windows_must_be_known_also_if_the_district_grew`.
- **Script:** `hour-rule-weighs-sensors-not-windows.py`
