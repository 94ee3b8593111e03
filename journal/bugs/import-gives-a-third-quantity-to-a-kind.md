# `import` gave a third quantity to a kind by its unit

- **Found by:** A model tester.
- **How it showed:** After the fix for long files, black carbon was PM2.5 and nitric oxide was NO₂. Quantities under
  `type` were still missed.
- **Cause:** A row that named none of the kinds went by its unit.
- **Fix:** The unit decides only where the row names no quantity. Vague headings count where a cell is plainly a
  quantity's name.
- **Cost:** A long file with numeric codes is imported one kind at a time.
- **Test:** `tests/recording/test_quantities.py::test_a_row_of_a_third_quantity_is_not_given_to_a_kind_by_its_unit`.
- **Script:** `import_survey.py`.
