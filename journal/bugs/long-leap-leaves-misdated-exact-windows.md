# A leap that outlasted its own length left misdated exact windows

- **Found by:** A model tester, on the first fix of retraction.
- **How it showed:** All clocks were 90 s ahead for several minutes. The windows that had passed at the correction
  stayed exact, with readings from 90 s earlier. A leap at a boot did the same.
- **Cause:** Only the future was retracted.
- **Fix:** The retraction begins just before the first time that the leap showed. The order to resend that follows a
  retraction begins at the correction, or gateways would bring the misdated reports back.
- **What is left:** After six hours gateways no longer have the readings, and the step back is as likely to be the
  mistake, so the past is then left alone. A leap at a boot still waits ten minutes for its correction: without a
  monotonic clock across it, it looks just like a shutdown followed by a wrong step.
- **Test:**
  `tests/replication/test_clock_simulation.py::test_the_windows_of_a_leap_are_retracted_though_they_have_passed`, with
  an expected failure in `test_clock.py` for six hours.
