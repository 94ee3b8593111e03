# Events that a webhook refused were dropped

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** It got `data_back` and `cleared`, and never the `data_lost`.
- **Cause:** An alert carries only its last two later steps, and delivery worked from those.
- **Fix:** The last day's other steps are read from the blocks that took them.
- **Test:** `tests/alerts/test_delivery.py::test_every_step_that_was_refused_comes_later_and_in_order`
- **Script:** `webhook-outage-drops-events.py`
