# Changing the MQTT topic abandoned the broker's queue

- **Found by:** A model tester.
- **How it showed:** The topic was widened while the gateway was stopped. What the broker had queued never came.
- **Cause:** The client's id was a hash of the topic.
- **Fix:** The gateway keeps its id and topics in `DATA/session`. It resumes that session, subscribes to the new topic,
  and leaves the old. A source that is renamed still gets a new session.
- **Cost:** None.
- **Test:** `tests/gateway/test_retained.py::test_the_brokers_queue_outlasts_a_change_of_the_topic`.
- **Script:** `changed-topic-abandons-the-brokers-queue.py`.
