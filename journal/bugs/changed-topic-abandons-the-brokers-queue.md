# Changing the MQTT topic abandoned the broker's queue

- **Found by:** A model tester.
- **How it showed:** The topic was widened while the gateway was stopped. What the broker had queued never came.
- **Cause:** The client's id is a hash of the topic.
- **Fix:** The gateway remembers former topics in `DATA/session`, and drains each one's session on a second connection. A
  first fix kept the old id instead, and a second tester showed that a new disk then lost the queue.
- **Cost:** None.
- **Test:** `tests/gateway/test_retained.py::test_the_brokers_queue_outlasts_a_change_of_the_topic_and_a_new_disk`.
- **Script:** `changed-topic-abandons-the-brokers-queue.py`.
- **Then:** A model tester showed that a mistyped topic ended the right one's session. A former one is now left only once the new one has given a
  reading.
