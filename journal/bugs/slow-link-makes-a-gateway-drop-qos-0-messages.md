# On a slow link, a gateway dropped live QoS 0 messages

- **Found by:** A model tester, before the release of 0.4.0.dev4. It came with the deadline on requests.
- **How it showed:** A gateway read 900 queued messages over 400 kbit/s. It lost 95 QoS 0 readings of that time, and the site stayed healthy. 0.4.0.dev3 lost none. A stall of 12.5 s lost 65.
- **Cause:** By MQTT 5 the whole queue is ahead of each answer. After 10 s the gateway took the answer for dropped, and ended a sound connection with all that was in it.
- **Fix:** At the deadline it sends another request. Answers come in order, so it connects again only if that one is answered first. The keep-alive still finds a dead link.
- **Test:** `tests/gateway/test_both_clients.py::test_a_gateway_keeps_the_qos_0_messages_that_are_held_up_with_an_answer`.
