# The limit of 200,000 rows refused 140,000

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** It did so when `leq` was asked for with other statistics.
- **Cause:** Every row was multiplied by the number of statistics.
- **Fix:** Each statistic's own rows are counted.
- **Test:** `tests/api/test_manual.py::test_the_limit_on_rows_counts_those_that_would_be_sent`.
- **Script:** `row-limit-refuses-smaller-answers.py`
