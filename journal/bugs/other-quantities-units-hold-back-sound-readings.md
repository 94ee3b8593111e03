# Other quantities' units held back sound readings

- **Found by:** A model tester.
- **Regression of:** 99a42f77 and f0fc45c9.
- **How it showed:** Dust and NO₂ waited beside an absolute humidity in g/m³, noise beside `"time_weighting": "F"`, and a SenML humidity of 61 beside any record in `/`.
- **Cause:** The unit fitted the kind, and any weighting was taken for one of frequency.
- **Fix:** A humidity's unit says nothing of a concentration, nor a time weighting of a sound level's unit. A ratio is a sign only beside a number of up to 1.
- **Test:** `tests/gateway/test_hints.py::test_a_meters_speed_or_another_quantitys_unit_holds_nothing_back`.
