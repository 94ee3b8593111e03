# Mosquitto dropped part of a burst for both hubs, and nothing said so

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** Up to 418 of 2,000 messages did not count, and `status` exited 0.
- **Cause:** Mosquitto drops any packet for a client that has 1,000 unsent, and sends it again only on a new connection. Hubs saw a drop only if it took a tick.
- **Fix:** A gap in packet ids makes a new connection, which brings the messages. A gap that stays is named. See [the link to the broker](../broker-link.md).
- **Test:** `tests/hub/test_broker.py::test_a_queue_that_overflows_between_two_ticks_is_named`.
- **Script:** `burst-overflows-mosquitto-unnamed.py`
