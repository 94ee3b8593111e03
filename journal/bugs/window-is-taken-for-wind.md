# "window" was taken for wind

- **Found by:** A model tester, at 1a80009a. f8c512e0 caused it.
- **How it showed:** A value with a `sample_window_end` of hours ago was exact in the present window.
- **Cause:** Other quantities were looked for inside words, so the time passed for the wind's.
- **Fix:** Short names of quantities must begin a word. One function serves all four callers.
- **Cost:** None.
- **Test:** The cases of `sidewalk_reading_at` and the like in `tests/gateway/test_statements.py`.
- **Script:** `window-is-taken-for-wind.py`.
