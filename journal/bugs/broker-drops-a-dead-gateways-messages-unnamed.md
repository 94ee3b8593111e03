# A broker dropped a dead gateway's messages, and the site was healthy

- **Found by:** A model tester, at ec1130d2.
- **How it showed:** On a topic that gateways shared, a dead one's queue was full in 9 s. Deaths of 75 and 120 s lost 193 and 300 readings.
- **Cause:** MQTT has no sign of a dropped message. The gateway also ignored the one sign of a lost session.
- **Fix:** A mark is sent ahead of each connection, and a full queue drops it. A session that is gone is named if it had brought QoS 1 messages. The readings are still lost.
- **Still open:** A queue that drops its oldest messages is noticed only at a length of 1,000. Without marks, only one of 1,000 to 2,000 is named, and that may be a false alarm.
- **Test:** `tests/gateway/test_queues.py::test_a_queue_that_overflowed_while_the_gateway_was_away_is_named`, and the four after it.
