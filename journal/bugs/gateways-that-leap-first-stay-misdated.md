# Gateways that took a leap before the nodes left misdated exact windows

- **Found by:** A model tester, on 0.3.1.
- **How it showed:** Gateways leapt 80 s ahead, and the nodes 55 s later. After the correction, the leap's first windows
  stayed exact with readings of 80 s earlier.
- **Cause:** The retraction began 30 s before the nodes' own leap.
- **Fix:** A node notes how long before its leap the first gateway made the same jump, and the retraction begins that
  much earlier. If it then covers windows that were published before the nodes leapt, gateways are ordered to resend
  what was acknowledged in them.
- **Cost:** Format 3 of `timeline`.
- **Test:**
  `tests/replication/test_clock_simulation.py::test_all_that_a_leap_dated_is_retracted_however_it_began_and_ended`
- **Script:** `gateways-that-leap-first-stay-misdated.py`
