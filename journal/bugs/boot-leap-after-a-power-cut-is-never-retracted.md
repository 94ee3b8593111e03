# A leap that came or ended with a power cut was not retracted

- **Found by:** A model tester, on 0.3.1.
- **How it showed:** After a power cut of 100 s, all clocks were 150 s ahead for 100 s. Those windows stayed exact and
  misdated. So did some of a leap that another reboot corrected. `status` also spoke of a shutdown that had never been.
- **Cause:** A step back had to be about as long as the last gap, which here held the power cut too. After a reboot the
  step was measured at the end of the ten minutes' wait, against a timeline that had stood still, and that wait then
  counted as a shutdown.
- **Fix:** For six hours after a gap, any lasting step back that fits into it counts as a correction. The step is
  measured from the start of the wait, and a shutdown from the retraction.
- **Cost:** A wrong step back of all clocks in those hours, if it stands for ten minutes, hides the windows since the
  gap until the clocks return.
- **Test:**
  `tests/replication/test_clock_simulation.py::test_all_that_a_leap_dated_is_retracted_however_it_began_and_ended`, and
  `test_the_wait_for_a_retraction_is_no_shutdown_in_which_the_clocks_may_have_returned` in `test_clock.py`.
- **Scripts:** `boot-leap-after-a-power-cut-is-never-retracted.py`, `boot-leap-corrected-by-a-reboot-stays-misdated.py`
