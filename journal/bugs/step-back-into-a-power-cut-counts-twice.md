# A wrong step back into a power cut counts readings twice

- **Found by:** A model tester, on 0.3.2 before its release.
- **How it showed:** After a power cut, all clocks stepped back into that gap for over ten minutes, and returned. The
  readings from the boot until the step were then published under their own time, and in the gap too.
- **Cause:** The step looks just like the correction of clocks that booted ahead. So the nodes retract the windows since
  the boot, and gateways move those readings into the gap. At the return the nodes restore the originals, and nothing
  takes back the copies.
- **Fix:** None. A gateway cannot withdraw a report, so it can only refrain from moving readings. The nodes would have to
  put the gap's windows back as they were before the step, and keep nothing that would let them.
- **Attempts that failed:**
  - Once `restored` comes, gateways mark all that the stepped clock filed. The same five windows counted twice in the
    test, since the nodes have the copies already.
  - Gateways do not move what a boot's first clock filed. Nothing counted twice, but after a real leap at a boot, all its
    acknowledged readings were retracted and never sent again.
  - The restoration also retracts the gap. In the simulation that hid 14 acknowledged reports, in each of four seeds:
    the backlog of gateways that had stayed on. An order to resend would not reach one that has since died.
- **Test:** `tests/gateway/test_step_back.py::test_no_reading_counts_twice_once_a_wrong_step_back_has_ended`, an expected
  failure. The test beside it has the same story up to the return, and needs the move.
- **Script:** `step-back-into-a-power-cut-still-counts-twice.py`
- **Closed:** Nodes keep their time and restore nothing, and a gateway moves a proved clock's readings only after the operator's retraction. See [A gateway guesses no time](../gateway-guesses-no-time.md), which also lists the tests that replace those above.
