# A burst overflowed a running gateway's queue, and nothing said so

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** About 470 of each burst of 1,500 were lost, and `status` exited 0.
- **Cause:** The gateway spoke MQTT 3.1.1, by which Mosquitto has 20 in flight and queues 1,000. Its marks came too late to be dropped.
- **Fix:** It asks for MQTT 5 and 16,384 in flight from the start, and names a gap in packet ids. See [the link to the broker](../broker-link.md).
- **Cost:** Paho takes about 12 µs longer to read a message by MQTT 5. A broker without it gets two attempts for a connection.
- **Test:** `tests/gateway/test_both_clients.py::test_a_burst_that_is_larger_than_the_brokers_queue_counts`.
- **Script:** `burst-overflows-a-running-gateways-queue-unnamed.py`
