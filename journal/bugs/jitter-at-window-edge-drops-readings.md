# Jitter at a window's edge dropped readings

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** With window = period = 10 s and 0.4 s of jitter, every second reading was dropped, and its window
  estimated.
- **Cause:** Only a reading in the last 3% of a window could move to the next, and the rest were dropped once the window
  was exact.
- **Fix:** A reading in the last 0.3 periods of an exact window moves to the next, unless its sensor is fast or already
  has one there. The spool keeps that one bit for each sensor of a complete window, so that a repeat is not moved.
- **Test:** `tests/gateway/test_completeness.py::test_a_tick_that_finds_its_window_exact_fills_the_next_once`.
- **Script:** `jitter-at-window-edge-drops-readings.py`
