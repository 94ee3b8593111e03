# After a restart or a recut, a gateway's first report ended its outage

- **Found by:** A model tester, on 0.4.0.dev1.
- **How it showed:** Six seconds of reports ended an outage, and the gateway was silent again while it was called over.
- **Cause:** A builder that starts a page begins the spell anew, and a short spell is over at once. Readers asked only that newest piece.
- **Fix:** Readers go by the whole silence, and join a piece that follows too short a return. Such a page keeps the short spells that may
  belong to an earlier one.
- **Cost:** Two past outages that this had split are now listed as one, under the first one's id.
- **Test:** `tests/outages/test_incidents.py::test_a_return_just_after_a_restart_must_last_as_long_as_any`
- **Script:** `outage-ends-on-one-report-after-a-restart.py`
