# Two right steps of a gateway's clock were taken for a leap

- **Found by:** A model tester, on the first fix of the gateways' clocks.
- **How it showed:** After steps of 6 s and −1.7 s, the backlog between them was never sent, and part of it was dropped
  as too old.
- **Cause:** Any jump of over 5 s began a trial. Whatever had been set aside under a nearly right clock was dropped.
- **Fix:** A leap is at least 15 s, and a reading is dropped only if its stamp is really out of range.
- **Test:** `tests/gateway/test_proof.py::test_two_small_steps_that_nearly_cancel_are_no_leap`.
- **Script:** `two-ntp-steps-strand-a-right-backlog.py`
