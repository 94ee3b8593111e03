# A saved window stayed withheld after a boot with a wrong clock

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Readings that a proved clock had taken waited for `vicinal release`.
- **Cause:** The draft was filed again under the new, unproved clock.
- **Fix:** Logged messages of a proved clock wait until the present one is proved too.
- **Test:**
  `tests/gateway/test_intake.py::test_a_power_cut_in_the_first_long_window_keeps_its_readings_whatever_the_next_clock`.
- **Script:** `wrong-boot-clock-withholds-saved-window.py`
