# `import` ignored all but the last `--where` of a column

- **Found by:** A model tester.
- **How it showed:** `--where Validity=1 --where Validity=2` took 2 of 22 sound readings.
- **Cause:** The options went into a dictionary by column.
- **Fix:** A row may have any of its column's values, and the command says how many rows it left out.
- **Cost:** None.
- **Test:** `tests/recording/test_quantities.py::test_where_takes_any_of_one_columns_values`.
- **Script:** `import-ignores-all-but-the-last-where-of-a-column.py`.
