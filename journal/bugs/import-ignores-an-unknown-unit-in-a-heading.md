# `import` ignored an unknown unit in a heading

- **Found by:** A model tester.
- **How it showed:** `O3 (DU)` and `PM10 (µg/L)` were taken for µg/m³.
- **Cause:** A bracket that could not be converted was taken for a remark.
- **Fix:** Now the remarks are listed, and any other bracket is a unit, which is converted or refused.
- **Cost:** A heading with an unusual remark must be renamed.
- **Test:** `tests/gateway/test_statements.py::test_an_unknown_bracket_in_a_heading_is_refused`.
- **Script:** `import-ignores-an-unknown-unit-in-a-heading.py`.
