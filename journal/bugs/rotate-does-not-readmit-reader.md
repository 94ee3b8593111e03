# `credentials rotate` did not readmit a revoked reader

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** It said that the reader had no credential.
- **Cause:** The check against a mistyped name knew only the readers that still held one.
- **Fix:** It also knows those whose credentials have ended.
- **Tried and failed:** Dropping the check let a mistyped name make a new reader.
- **Test:** `tests/site/test_grants.py::test_a_rotation_readmits_a_revoked_reader`.
- **Script:** `rotate-does-not-readmit-reader.py`
