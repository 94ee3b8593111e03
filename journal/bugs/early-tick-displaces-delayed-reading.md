# An early tick took the place of a delayed reading

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** A sensor ticked on the second with 20 ms of jitter, and one reading was delayed past the close. The
  window was exact at 20 for a true 30.
- **Cause:** The next window's first tick was passed on only from a full window. Otherwise it stayed, and the readings
  were shifted to close the hole.
- **Fix:** An early tick is passed on whenever the window has its own first tick. A sensor whose stamps are ticks on the
  boundaries is complete only if no tick between its first and last is missing.
- **Test:** `tests/gateway/test_completeness.py::test_an_early_tick_does_not_take_the_place_of_a_delayed_reading`.
- **Script:** `early-tick-displaces-delayed-reading.py`
