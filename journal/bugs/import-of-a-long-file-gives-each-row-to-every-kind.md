# `import` gave each row of a long file to every kind

- **Found by:** A model tester.
- **How it showed:** With `--pm25 value --temperature value`, a dust sensor was also a thermometer at 43 °C.
- **Cause:** A unit that fitted another kind was taken for none, and nothing looked at the row's quantity.
- **Fix:** Where kinds share a column, a row goes to the one that its quantity names, or else to the only one that its
  unit fits. Any other row is refused.
- **Cost:** None.
- **Test:** `tests/recording/test_quantities.py::test_kinds_that_share_a_column_take_only_their_own_rows`.
- **Script:** `import-of-a-long-file-gives-each-row-to-every-kind.py`.
