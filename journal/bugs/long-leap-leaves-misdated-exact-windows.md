# A leap that outlasted its own length left misdated exact windows

- **Found by:** A model tester, on the first fix of retraction.
- **How it showed:** All clocks were 90 s ahead for several minutes. The windows that had passed at the correction
  stayed exact, with readings from 90 s earlier. A leap at a boot did the same.
- **Cause:** Only the future was retracted.
- **Fix:** The retraction begins just before the first time that the leap showed. The order to resend that follows a
  retraction begins at the correction, or gateways would bring the misdated reports back.
- **What is left:** After six hours gateways no longer have the readings, and the step back is as likely to be the
  mistake, so the past is then left alone, and `status` names it until its note is deleted. The nodes cannot move it:
  they keep only each window's means, and a leap is seldom a whole number of windows. A leap at a boot still waits ten minutes for its correction: without a
  monotonic clock across it, it looks just like a shutdown followed by a wrong step.
- **Attempts that failed:** Retracting a leap of any length. In the simulation the acknowledged readings of a long one are
  then in no window at all, since nobody can send them again. A month of clocks that were 90 s fast would cost that month.
  See `test_a_leap_too_long_for_gateways_to_mend_keeps_its_past_and_is_reported`.
- **Test:**
  `tests/replication/test_clock_simulation.py::test_the_windows_of_a_leap_are_retracted_though_they_have_passed`, with
  an expected failure in `test_clock.py` for six hours.
- **Closed:** Running nodes keep their time however long a leap lasts. One that came with a boot is named, however long
  it lasted. See [the rule](../running-nodes-keep-their-time.md).
