# `import` misread three common ways to write a time

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** `10:00-11:00` became 21:00, `10.30` became 10:00:00.3, and `2025061610` a day of 2034.
- **Cause:** Each is also something that Python reads as ISO 8601, or a Unix time.
- **Fix:** A fraction of an hour or minute is refused, as is an offset that no place has. Spans and packed dates are
  told by the whole column.
- **Test:** `tests/recording/test_importer.py::test_a_time_that_only_looks_like_iso_or_unix_time_is_refused`.
- **Script:** `import-misreads-common-times.py`
