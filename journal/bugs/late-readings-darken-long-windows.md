# On long windows, readings that came 5 s late made districts dark

- **Found by:** A model tester.
- **How it showed:** Devices sampled at second 58 of one-minute windows, and their messages took 7 s. Every district stayed dark, and no alert cleared.
- **Cause:** Verdicts allowed no lag on windows of over 30 s, and one and a half periods were rounded down to one window.
- **Fix:** Verdicts allow one window of lag. A sensor with one reading a window is not overdue after one such window, if its hub or gateway reports.
- **Cost:** On long windows, `dark` opens a window later for such sensors. While readings keep coming late, a verdict is one window old.
- **Test:** `test_readings_that_come_just_after_a_long_window_open_and_clear_its_alerts`.
