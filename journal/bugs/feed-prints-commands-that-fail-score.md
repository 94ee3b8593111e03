# The commands that `feed` printed failed a sound site

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** If the recording began inside a window, `score` missed that window.
- **Cause:** `--from` was the first reading's time, and `export` takes windows that start from then on.
- **Fix:** It is the start of that reading's window.
- **Test:** `tests/cli/test_feed.py`.
- **Script:** `feed-prints-commands-that-fail-score.py`
