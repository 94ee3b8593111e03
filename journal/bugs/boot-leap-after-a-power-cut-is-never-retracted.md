# A leap that came with a long power cut is not retracted

- **Found by:** A model tester, on 0.3.1.
- **How it showed:** After a power cut of 100 s, all clocks were 150 s ahead for 100 s. Those windows stayed exact and
  misdated.
- **Cause:** A step back counts as a correction only if it is about as long as the last gap, which here holds the power
  cut too.
- **Fix:** None.
- **Attempts that failed:** Taking any lasting step back that fits into a gap of the last six hours for a correction.
  The script passed, but the nodes see just the same after a power cut and a wrong step. A model tester showed that
  gateways then moved right readings into the gap, where they stayed after the clocks' return, so 11 windows counted
  twice (`step-back-after-a-power-cut-counts-readings-twice.py`). Retracting that part of the gap as well did not help,
  as the order to resend brought them back.
- **Test:**
  `tests/replication/test_clock_simulation.py::test_a_short_leap_that_came_with_a_longer_power_cut_is_retracted`, an
  expected failure.
- **Script:** `boot-leap-after-a-power-cut-is-never-retracted.py`
- **Closed:** The correction is refused like any jump, `status` names the period, and `vicinal time accept` retracts it.
  See [the rule](../running-nodes-keep-their-time.md).
