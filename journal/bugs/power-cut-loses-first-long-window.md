# A power cut in the first long window after a boot lost its readings

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** With right and proved clocks, the window was unknown, and nothing was withheld.
- **Cause:** A proof was stored only beside a waiting report, so the next start did not trust the saved draft, and
  dropped it.
- **Fix:** The message log replaces the draft, and records the proof. What an unproved clock took is withheld.
- **Test:**
  `tests/gateway/test_intake.py::test_a_power_cut_in_the_first_long_window_keeps_its_readings_whatever_the_next_clock`.
- **Script:** `power-cut-loses-first-long-window.py`
