# `import` called other kinds' rows missing

- **Found by:** A model tester.
- **How it showed:** It imported all 48 rows, and said that 48 cells were empty or impossible.
- **Cause:** Every row was counted for each kind that shared the column.
- **Fix:** Only a kind's own rows are counted.
- **Cost:** None.
- **Test:** `tests/recording/test_quantities.py::test_other_kinds_rows_are_not_called_missing`.
- **Script:** `other-kinds-rows-are-counted-as-missing-cells.py`.
