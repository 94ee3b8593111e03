# After `sender` is changed, an ended outage goes on firing in Alertmanager

- **Found by:** A model tester.
- **How it showed:** In `renamed-sender-leaves-an-ended-outage-firing.py`, which passed at 3e6476cb.
- **Cause:** The ending's labels were made from the present settings.
- **Fix:** Endings also go under earlier senders (24038b5e).
- **Test:** `tests/alerts/test_stoppages.py::test_nothing_is_left_firing_under_an_earlier_sender`.
