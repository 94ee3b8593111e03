# A gateway that rebooted during a shared leap never sent the leap's readings

- **Found by:** The model that wrote 0.3.0's fix for leaps, as a limit of it.
- **How it showed:** All clocks leapt an hour and were corrected. The nodes retracted those windows. A gateway that had
  booted into the leap, within it or out of it kept its reports, and the true windows stayed estimated.
- **Cause:** A boot's first clock has not jumped, so it kept no readings of complete windows. And an earlier boot's
  error was taken to be unknown, although that boot had measured the jump.
- **Fix:** Readings are kept for six hours after a reboot too. An earlier boot's retracted reports are moved back by the
  jump that it saw, if that was its only one and came after an hour's uptime. A jump soon after a boot is more likely
  the setting of a clock that is slow at every boot, and moving by it would misdate right readings.
- **Cost:** About 10 MB more of spool after each reboot, for 50 sensors.
- **Test:** `tests/gateway/test_proof.py::test_the_readings_of_a_shared_leap_get_their_true_time_across_a_reboot`.
