# A gateway's bundle lacked the subfolders of `inputs/`

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** The gateway could not start, as its certificate was missing.
- **Cause:** Only the folder's top level was copied.
- **Fix:** The whole tree is.
- **Test:** `tests/site/test_grants.py::test_a_gateways_bundle_has_the_subfolders_of_inputs`.
- **Script:** `bundle-omits-subfolders-of-inputs.py`
