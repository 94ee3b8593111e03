# `import` ignored `--timezone` and `--time-format` for Parquet

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** 10:00 in New York was stored as 10:00 UTC, and the integer 2025061610 as a day of 2034.
- **Cause:** Arrow casts a timestamp with no zone to UTC, and numbers were always taken for Unix time.
- **Fix:** Both go through the parser when an option applies. So do dates.
- **Test:** `tests/recording/test_importer.py::test_the_options_for_times_apply_to_every_kind_of_file`.
- **Script:** `import-ignores-timezone-in-parquet.py`
