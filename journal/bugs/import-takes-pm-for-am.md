# `import` put afternoon times in the morning

- **Found by:** A model tester, on the way to 0.3.1. Earlier releases do the same.
- **How it showed:** With `%H:%M %p` in `--time-format`, every PM time was 12 hours early.
- **Cause:** `strptime` reads `%p` and ignores it, unless the hour is `%I`.
- **Fix:** A time whose hour contradicts its AM or PM is refused, and the message names `%I`.
- **Test:** `tests/recording/test_importer.py::test_a_pattern_that_leaves_the_time_open_is_refused`.
- **Script:** `import-takes-pm-for-am.py`
