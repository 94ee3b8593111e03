# Gateways that took a leap before the nodes left misdated exact windows

- **Found by:** A model tester, on 0.3.1.
- **How it showed:** Gateways leapt 80 s ahead, and the nodes 55 s later. After the correction, the leap's first windows
  stayed exact with readings of 80 s earlier.
- **Cause:** The retraction began 30 s before the nodes' own leap.
- **Fix:** A node notes how long before its leap the first gateway made the same jump, and the retraction begins that
  much earlier, but not before the time that the nodes leapt from.
- **Cost:** Format 3 of `timeline`.
- **Attempts that failed:** Reaching further, with an order to resend. A model tester had one gateway leap two minutes
  early and another die, and 16 of that one's 27 real windows were lost
  (`early-gateways-leap-retracts-real-windows.py`).
- **What is left:** Gateways that lead by more than the leap's size date windows that the nodes had published in their
  time.
- **Test:**
  `tests/replication/test_clock_simulation.py::test_all_that_a_leap_dated_is_retracted_however_it_began_and_ended`, with
  an expected failure beside it for such a lead.
- **Script:** `gateways-that-leap-first-stay-misdated.py`
- **Closed:** The nodes never follow the gateways' leap, so its reports are never taken. See [the
  rule](../running-nodes-keep-their-time.md).
