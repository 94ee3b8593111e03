# `[150, "AQI"]` was published as µg/m³

- **Found by:** A model tester, at 1a80009a.
- **How it showed:** So were counts of particles, and dB(C) as dB(A).
- **Cause:** A pair's text counted only if it could be converted. Any other passed for a flag.
- **Fix:** `headings.is_any_unit` also knows what is surely a unit but cannot be converted. Rows of units use it too.
- **Cost:** None. A word that may be a flag, such as `sone`, still passes for one.
- **Test:** `tests/gateway/test_statements.py::test_a_pair_with_a_foreign_unit_is_refused_and_one_with_a_flag_is_not`.
- **Script:** `json-pair-with-a-foreign-unit-is-published.py`.
