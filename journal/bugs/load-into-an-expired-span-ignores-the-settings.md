# A load beside an expired span ignored the present settings

- **Found by:** A model tester.
- **How it showed:** With `window_days` taken out, loaded windows were deleted in 20 s. With `hot_days` out too, or the
  mirror down, their hour got 503 without end.
- **Cause:** [The fix for holes](loads-in-several-runs-leave-holes.md) added to any expired span.
- **Fix:** It adds only to a span that would expire now, and waits while a store fails. Otherwise it names the windows as
  left out. What it has added is summed whatever the settings then become.
- **Cost:** None.
- **Test:**
  `tests/archive/test_loads.py::test_an_expired_span_takes_windows_only_while_they_would_expire_and_then_sums_them_anyway`.
- **Script:** `load-into-expired-span-after-settings-changed.py`.
