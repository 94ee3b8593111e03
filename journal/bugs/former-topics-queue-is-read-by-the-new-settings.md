# A former topic's queue is read by the new settings

- **Found by:** A model tester.
- **How it showed:** The topic gained a level, and `id` moved with it. Four queued readings were acknowledged and dropped, and `status` was
  healthy. 0.4.0.dev1 loses them too. By reading, a changed `scale` gives wrong exact values.
- **Cause:** The gateway [remembers former topics](changed-topic-abandons-the-brokers-queue.md), but not the settings that went with them.
- **Fix:** It keeps each topic's payload settings, without the broker's address or password. A message is read by the
  settings of the latest topic that matches its own. Going by the session was not chosen: where two topics overlap, one
  message comes in both, and would have two values. Held messages are read again by the same rule.
- **Cost:** A match for each message, once a gateway has changed its topic.
- **Test:** `test_a_former_topics_queue_is_read_by_the_settings_of_its_time` and the next test in
  `tests/gateway/test_retained.py`.
- **Script:** `former-topics-queue-is-read-by-the-new-settings.py`.
