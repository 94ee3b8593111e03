# Small faults of the map's search, time control and marks

- **Found by:** A model tester, in Chromium, on 0.4.0.dev1.
- **How it showed:** Part of a gateway's id found nothing. "Back to live" dropped the keyboard's focus. Gateways that were back stayed as
  blank discs.
- **Cause:** Gateways were not searched in part, the button hides itself, and every gateway of an outage got a disc.
- **Fix:** Each is mended. **Still open, and not attempted:** a shared label opens one sensor, a retired sensor is not found, a phone's
  panel can cover its spot, and the time box keeps a future time for as long as it has the focus.
- **Cost:** None.
- **Test:** `tests/web/test_outages.py`, where the first two open faults are expected failures
- **Script:** None.
