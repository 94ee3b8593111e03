# An outage's title counted the gateways that were back

- **Found by:** A model tester, in Chromium, on 0.4.0.dev1.
- **How it showed:** With seven of ten back, it said "10 gateways out".
- **Cause:** It counted all of the outage's gateways.
- **Fix:** An open outage says "3 of 10 gateways out", and at last "10 gateways back".
- **Cost:** None.
- **Test:** `tests/web/test_outages.py::test_an_open_outage_counts_only_the_gateways_that_are_still_out`
- **Script:** None.
