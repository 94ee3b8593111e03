# A JSON unit under a near spelling was ignored

- **Found by:** A model tester.
- **How it showed:** 100 ppb under `Unit` or `no2_units` was an exact 100 µg/m³.
- **Cause:** Six fixed paths were tried.
- **Fix:** Any key with one of the words that files use for a unit is found, at any depth. Whether it is a value's goes
  by the names in its path and by how near it stands. One that may be another measurement's, and would change the value,
  is refused. A unit in the field's own name counts, as in a file's heading.
- **Cost:** A message is walked whole.
- **Test:** `tests/gateway/test_statements.py::test_a_unit_in_any_layout_applies_to_present_and_stored_values`.
- **Script:** `json-unit-under-a-near-spelling-is-ignored.py`.
