# A former topic's queue is read by the new settings (open)

- **Found by:** A model tester.
- **How it showed:** The topic gained a level, and `id` moved with it. Four queued readings were acknowledged and dropped, and `status` was
  healthy. 0.4.0.dev1 loses them too. By reading, a changed `scale` gives wrong exact values.
- **Cause:** The gateway [remembers former topics](changed-topic-abandons-the-brokers-queue.md), but not the settings that went with them.
- **Fix:** None was tried. It could keep those settings with each topic, and drain by them.
- **Test:** `tests/gateway/test_retained.py::test_a_former_topics_queue_is_read_by_the_settings_of_its_time`, an expected failure.
- **Script:** `former-topics-queue-is-read-by-the-new-settings.py`.
