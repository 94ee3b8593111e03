# A wrong step back that stands for ten minutes misdates its windows

- **Found by:** A model, in the output of a tester's script, on 0.3.2 before its release.
- **How it showed:** All clocks were 90 s slow for eleven minutes. After their return, those windows stayed exact with
  readings of 90 s later.
  After a power cut, readings [can also count twice](step-back-into-a-power-cut-counts-twice.md).
- **Cause:** After ten minutes the nodes take the time as right, and gateways deliver what they filed under it. The
  return then looks just like the correction of a drift, or like a leap.
- **Fix:** None.
- **Attempts that failed:** If the step was taken for a correction, gateways can mark what the stepped clock filed once
  `restored` comes. In one run that put 108 windows right, but left 10 counted twice, and it was not tested with sensors
  that have clocks of their own. It does nothing for a step that retracted nothing.
- **Test:** `tests/replication/test_clock_simulation.py::test_a_wrong_step_back_that_stands_leaves_no_misdated_window`,
  an expected failure.
- **Closed:** No length of time makes running nodes follow a step. See [the rule](../running-nodes-keep-their-time.md).
