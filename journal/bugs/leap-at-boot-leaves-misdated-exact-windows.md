# A short leap at a boot left misdated exact windows

- **Found by:** A model tester, on the first fix of retraction.
- **How it showed:** The site booted five minutes ahead and was corrected 30 s later. Those 30 s stayed exact under the
  wrong time.
- **Cause:** They had passed during the ten minutes for which a correction must stand, and only the future was
  retracted.
- **Fix:** The retraction begins where the clocks were set, and restarted nodes wait out the ten minutes too.
- **Test:**
  `tests/replication/test_clock_simulation.py::test_a_leap_at_a_boot_is_retracted_though_its_windows_pass_while_the_correction_stands`.
- **Script:** `leap-at-boot-leaves-misdated-exact-windows.py`
