# `import` could not read a date and a time from two columns

- **Found by:** A model tester.
- **How it showed:** UK-AIR's and the EPA's hourly files were refused for conflicts, with advice that did not help.
- **Cause:** `--time` named one column.
- **Fix:** `--time` and `--id` may be repeated. Dates whose time of day is in another column are refused, and that column is named.
- **Cost:** None.
- **Test:** `tests/recording/test_joined_columns.py`.
- **Script:** `import-cannot-join-a-date-column-and-a-time-column.py`.
