# A broken microphone beside an outage opened an alert

- **Found by:** A model tester, on 0.3.1.
- **How it showed:** It read 25 to 28 dB high, was never suspect, and opened an alert whose hold was five minutes.
- **Cause:** Amid silent sensors, it had to stand twice the margin above the loudest of the twelve nearest live ones.
- **Fix:** It must stand one margin above, widened for their distance. That grows to two as the highest of them leans its
  way, and is two if fewer than four are live at all.
- **Test:** `tests/alerts/test_fleets.py::test_a_microphone_that_is_30_db_high_amid_silent_ones_is_suspect_and_opens_nothing`
- **Script:** `broken-microphone-beside-an-outage-opens-alert.py`
