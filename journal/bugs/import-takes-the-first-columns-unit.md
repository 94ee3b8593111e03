# `import` converted a column by another's unit

- **Found by:** A model tester.
- **How it showed:** With `CO,status,unit,Ozone,status.1,unit.1`, ozone of 1 µg/m³ became 1,000. `unit_1` and `unit2` were
  misread too.
- **Cause:** A numbered column of units counted only if a built-in kind stood just before the first. Otherwise the first
  applied. efd60b2b had brought that back.
- **Fix:** Columns of units that name nothing go by their place, however they are numbered. The number decides only where the
  values have the same numbers.
- **Cost:** None.
- **Test:** `tests/recording/test_quantities.py::test_repeated_columns_of_units_go_with_their_own_values`, and the next.
- **Script:** `import-takes-the-first-columns-unit.py`.
- **Then:** A second tester found that the side was guessed from one heading. A quantity before the first unit now decides it. Where nothing does, both neighbours must agree.
