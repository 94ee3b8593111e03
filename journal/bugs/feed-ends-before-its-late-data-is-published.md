# `feed` returned before its late data was published

- **Found by:** A model tester, on 0.3.0.
- **How it showed:** `feed`, `export` and `score` in a row said that a sound site broke `late_replaces`.
- **Cause:** `feed` returned as it lifted its last hold.
- **Fix:** It waits for its last window, and for one sensor of each report that was late in the last minute. After 15 s
  with nothing new, it says so and returns.
- **Test:** `tests/cli/test_feed.py::test_it_returns_only_once_the_late_data_is_published`.
- **Script:** `feed-ends-before-its-late-data-is-published.py`
