# After a cut or a new name, MQTT messages were read by the wrong settings

- **Found by:** A model tester, reading [a fix](widened-topic-misreads-the-former-queue.md).
- **How it showed:** A topic was widened and its `scale` changed. After a short cut from the broker, new readings of 200 were
  exact 20. A source that was renamed on the same topic gave its queued readings of 20 as exact 200.
- **Cause:** The former session waited for the new one only before it first connected. Settings were kept by topic, so a renamed
  source had no former ones.
- **Fix:** Settings are kept by session. A former session holds each message until every later one that matches has brought it,
  or has shown by a probe that it will not.
- **Cost:** A former queue is read at about 1,000 messages a second at most. If the gateway restarts while it reads that queue,
  a new message can be read by both settings. The later reading is then a second value for its timestamp.
- **Then:** That restart was reproduced, and the twins are now saved in `twins` before their first copy is acknowledged. If that file is lost, or
  was never written, as by 0.4.0.dev2, or there were over 20,000, a queued message that the two settings read differently goes to `uncounted.csv`.
  So does one that was in flight at a crash, if the settings of its topic have changed since. Withholding at every such restart was set aside,
  as it would cost the rest of a sound backlog. See `tests/gateway/test_queues.py`.
- **Test:** `tests/gateway/test_retained.py::test_a_message_goes_by_the_settings_of_its_time_though_the_former_session_is_ahead`.
- **Scripts:** `link-blip-reads-new-messages-by-former-settings.py`, `renamed-source-reads-its-queue-by-the-new-settings.py`.
