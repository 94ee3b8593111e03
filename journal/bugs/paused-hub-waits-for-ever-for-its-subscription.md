# After a pause, a hub waited for ever for its subscription

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** The site stayed unhealthy, and the twin was never safe to stop.
- **Cause:** Mosquitto dropped the SUBACK, and the hub asked once a connection.
- **Fix:** A request that has no answer in 10 s ends the connection. A refused subscription is asked for again every 10 s.
- **Test:** `tests/gateway/test_both_clients.py::test_a_subscription_that_has_no_answer_is_asked_for_again`.
- **Script:** `paused-hub-waits-for-ever-for-its-subscription.py`
