# A clock that was set and set back between two looks misdated readings

- **Found by:** A model that reviewed the manual's limits.
- **How it showed:** On a virtual clock, a gateway was paused for 6 s while its clock went back 25 s and returned. Those
  readings were counted in earlier windows.
- **Cause:** The kernel's word that the clock had been set was heeded only after a stall of over 10 s.
- **Fix:** After any setting that leaves the clock where it was, stamps that it was not seen to show are withheld for
  the next 10 s, unless sensors made them. On-time stamps still count, since a time service's small steps look the same.
- **Cost:** A backlog that comes within 10 s of such a step waits for `vicinal release`, unless its input has
  `stamped_by = "sensor"`.
- **Test:** `tests/gateway/test_leaps.py::test_what_waited_is_withheld_if_the_kernel_says_that_the_clock_was_set`, case
  `brief`.
- **Script:** None: it would have to set the machine's clock.
