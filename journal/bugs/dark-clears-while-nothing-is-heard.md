# `dark` is cleared 24 s after its sensors have stopped again

- **Found by:** A model tester.
- **How it showed:** In `dark-clears-while-nothing-is-heard.py`, which passed at 3e6476cb.
- **Cause:** Darkness was judged by the minute that had ended 30 s before.
- **Fix:** `dark` goes by sound readings at their own pace (8961c8ad).
- **Test:** `tests/alerts/test_darkness.py::test_darkness_ends_after_a_minute_of_readings_and_never_in_silence`.
