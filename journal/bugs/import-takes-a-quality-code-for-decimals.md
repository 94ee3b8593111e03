# `import` took a quality code for decimals

- **Found by:** A model tester.
- **How it showed:** `12,1`, a number and its code, became 12.1.
- **Cause:** Any comma that could not separate thousands was a decimal mark, whatever the other columns had.
- **Fix:** It is refused if any column has decimal points, or if it has leading zeros.
- **Cost:** A file with decimal commas, and points in its positions, needs `--decimal-comma`.
- **Test:** `tests/recording/test_clues.py::test_a_number_with_a_code_is_not_taken_for_a_decimal`.
- **Script:** None.
