# Small faults of the map's search, time control and marks

- **Found by:** A model tester, in Chromium, on 0.4.0.dev1.
- **How it showed:** Part of a gateway's id found nothing, a shared label opened one sensor, and a retired sensor was not found at a time
  when it existed. "Back to live" dropped the keyboard's focus. Gateways that were back stayed as blank discs.
- **Cause:** The search left out gateways and repeated labels, and went by the newest list. The button hides itself, and every gateway of an outage got a disc.
- **Fix:** Each is mended. A second tester found that a past search then lacked today's labels, which now come first. **Not changed:** a phone's panel can cover its spot, and the time box keeps what was typed for as long as it has the focus.
- **Cost:** None.
- **Test:** `tests/web/test_outages.py`.
- **Script:** None.
