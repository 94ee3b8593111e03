# `import` ignored unit columns of common names

- **Found by:** A model tester.
- **How it showed:** Beside `temp_unit`, `UnitName` or `unit.1`, 50 °F became 50 °C.
- **Cause:** A column of units needed the very words of its values' heading, and headings come in lower case.
- **Fix:** It may name the kind in any spelling, run its words together, or have a copy's number.
- **Cost:** None.
- **Test:** `tests/recording/test_quantities.py::test_a_unit_is_found_under_any_usual_heading`.
- **Script:** `import-ignores-unit-columns-of-common-names.py`.
- **Then:** A model tester showed that another column's unit was taken. One that is named after another column is now that one's,
  and a numbered copy counts only where units follow their values.
