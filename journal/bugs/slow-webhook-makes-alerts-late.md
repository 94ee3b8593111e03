# A webhook that took 2 s got a city-wide event 41 s late

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Of 160 messages, 95 missed their 15 s.
- **Cause:** Five requests were in flight at once, and a round waited for them all.
- **Fix:** Each rule and district has a request of its own, up to 256, and no round waits for a slow one.
- **Test:** `tests/alerts/test_delivery.py::test_a_webhook_that_is_slow_to_answer_holds_up_no_other_district`
- **Script:** `slow-webhook-makes-alerts-late.py`
