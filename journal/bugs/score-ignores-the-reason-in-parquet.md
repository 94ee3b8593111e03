# `score` excused any later estimate in a Parquet file

- **Found by:** A model, as the second reader of a change to the scorer.
- **How it showed:** A result that was unknown for another reason than `overloaded` got an estimate with no new reading, and passed.
- **Cause:** The column `reason` was not read from Parquet.
- **Fix:** It is read.
- **Cost:** None.
- **Test:** `tests/replay/test_scorer.py::test_only_a_result_that_there_was_no_time_for_may_get_its_estimate_later`.
