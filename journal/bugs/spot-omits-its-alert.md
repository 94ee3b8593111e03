# A spot's panel left out the alert that covered it

- **Found by:** A model tester, in Chromium, on 0.4.0.dev1.
- **How it showed:** On a phone, a spot in a district on alert showed neither the alert nor its advice.
- **Cause:** Only a district's panel had them.
- **Fix:** A spot's panel has its district's alerts and warnings.
- **Cost:** None.
- **Test:** `tests/web/test_outages.py::test_a_spot_has_its_districts_alert_live_and_as_known_then`
- **Script:** None.
