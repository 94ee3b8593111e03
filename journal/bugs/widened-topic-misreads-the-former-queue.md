# A widened topic read the former queue by the new settings

- **Found by:** A model tester, reading a fix.
- **How it showed:** `city/+` with `scale = 0.1` became `city/#` with `scale = 1`. Four queued readings of 20 were exact
  200.
- **Cause:** A message was read by the latest topic that matches it.
- **Fix:** The new session's queue is read first. What the former one then has queued besides is from before the change, and
  goes by its own settings.
- **Cost:** None.
- **Test:** `tests/gateway/test_retained.py::test_a_former_topics_queue_is_read_by_the_settings_of_its_time`.
- **Script:** `widened-topic-reads-the-queue-by-the-new-settings.py`.
