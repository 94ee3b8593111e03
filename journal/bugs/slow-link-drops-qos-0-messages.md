# On a slow link, gateways and hubs dropped live QoS 0 messages

- **Found by:** A model tester, before the release of 0.4.0.dev4. It came with the deadline on requests.
- **How it showed:** While 900 queued messages came over 400 kbit/s, a gateway lost 95 QoS 0 readings and a pair of hubs 36. The site stayed healthy. 0.4.0.dev3 lost none. A stall of 12.5 s cost a gateway 65.
- **Cause:** By MQTT 5 the whole queue is ahead of each answer. After 10 s the client took the answer for dropped, and ended a sound connection with all that was in it.
- **Fix:** Answers come in order, so it connects again only once a later request has been answered first. A gateway sends one at the deadline, and a hub goes by its pings. Silence still ends a dead link.
- **Tests:** `test_a_gateway_keeps_the_qos_0_messages_that_are_held_up_with_an_answer` in `tests/gateway/test_both_clients.py`, and its like in `tests/hub/test_broker.py`.
