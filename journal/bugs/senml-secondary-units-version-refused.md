# A SenML pack that declared secondary units was refused

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** A pack with `bver` 26 got 422, though its units were known.
- **Cause:** The version was compared with 10 as a number.
- **Fix:** The feature of secondary units is accepted.
- **Test:** `tests/gateway/test_payloads.py::test_a_pack_may_declare_its_secondary_units`.
- **Script:** `senml-secondary-units-version-refused.py`
