# Gateways that changed to Fahrenheit opened a heat alert

- **Found by:** A model's exam of faulty sensors, on 0.2.0.
- **How it showed:** Eight adjacent gateways leapt from 20 to 68.
- **Cause:** Any wide patch was believed.
- **Fix:** A patch of thermometers that has leapt to over 27 °C from the rest of the network is not. Other kinds have no
  such limit, as smoke can leap that far.
- **Test:** `tests/screening/test_faults.py::test_a_wide_patch_that_leaps_to_fahrenheit_is_not_believed`
- **Expected failure:** Real heat that leaps so far is not believed either:
  `tests/screening/test_faults.py::test_real_heat_of_60_degrees_across_eight_gateways_is_believed`.
- **Script:** `fahrenheit-gateways-open-heat-alert.py`
- **Closed** ([how](../alerts-disagreement.md))**:** Heat that leaps so far is still suspect, but is now undecided, with a
  notice: `test_heat_that_leaps_as_a_change_to_fahrenheit_does_is_not_under_and_opens_nothing`.
