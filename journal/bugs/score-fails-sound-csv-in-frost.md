# `score` called sound CSV results broken in frost

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** The same rows passed as Parquet.
- **Cause:** The period was inferred only from results over 1, and was otherwise taken for 1 s in silence.
- **Fix:** Any result but zero serves. If the file shows no period, a check fails, and the recording is slower than 1 s,
  `score` asks for `--period`.
- **Test:** `tests/replay/test_result_file.py::test_results_under_zero_show_the_period_and_averages_alone_do_not`,
  `tests/replay/test_commands.py::test_score_asks_for_a_period_that_the_file_does_not_show_and_blames_no_promise`.
- **Script:** `score-fails-sound-csv-in-frost.py`
