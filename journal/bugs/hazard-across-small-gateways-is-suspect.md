# Smoke across six small gateways was called a fault

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Twelve sensors at 200 µg/m³ were suspect, and the verdict was `under`.
- **Cause:** A wide patch needed over twelve sensors, or eight gateways.
- **Fix:** A compact patch with most sensors of four gateways is believed too.
- **Test:** `tests/screening/test_faults.py::test_a_hazard_across_four_gateways_is_believed_however_small_they_are`
- **Script:** `hazard-across-small-gateways-is-suspect.py`
