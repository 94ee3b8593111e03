# Gateways that a bad update reached in turn opened an alert

- **Found by:** A model, on 0.3.3.
- **How it showed:** Whole gateways leapt one after another. The first were suspect, until enough had followed to look like
  a hazard. The false alert lasted 18 minutes.
- **Cause:** The screen judges one window, and forgets how a patch grew.
- **Fix:** Such gateways [stay in doubt](../alerts-disagreement.md#bad-updates), and can only warn.
- **Test:** `tests/alerts/test_updates.py`
