# After a change of topic, an undated message counted twice, or the queue waited

- **Found by:** A model tester.
- **How it showed:** With `city/#` narrowed to `city/a/#`, readings of 10, 100 and 10 gave an exact 55. With a new topic
  that stayed quiet, the former one's queue was never read. No release had the first.
- **Cause:** The fix for a mistyped topic left the former session subscribed, and unread, until the new one gave a reading.
  So that reading was always in both.
- **Fix:** The former session is read at once, and only its subscription waits. For each message that one session brings,
  every other that matches skips one equal message.
- **First attempt:** It paired only messages that were known to be live, and its test failed when the former session was the
  quicker. Now any is paired with one that may have been published before it came.
- **Cost:** A second connection until the new topic gives a reading.
- **Test:** `tests/gateway/test_retained.py::test_a_former_topic_is_read_at_once_and_a_message_of_both_counts_once`.
- **Script:** `topic-change-counts-an-undated-message-twice.py`, `former-topics-queue-waits-for-the-new-topic.py`.
