# After a change of topic, the former queue on RabbitMQ was abandoned

- **Found by:** A model tester, at ec1130d2.
- **How it showed:** Of 2,000 queued readings the gateway took 185, and gave up the session. The site was healthy.
- **Cause:** Fewer messages in flight than at the probe before was taken for an empty queue. RabbitMQ answers probes before it sends the next queued message.
- **Fix:** A former session ends when a mark that was sent after its unsubscription comes back, or after 5 s of quiet. See [the design](../broker-queues.md).
- **Test:** `tests/gateway/test_queues.py::test_a_long_former_queue_is_read_to_its_end`, on both brokers, and the one after it.
- **Script:** `former-topics-queue-is-abandoned-on-rabbitmq.py`.
