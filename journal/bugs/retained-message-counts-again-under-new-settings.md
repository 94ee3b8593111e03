# A retained message counted again under new settings

- **Found by:** A model tester, at 1bf76c30. 4dece0a has it too.
- **How it showed:** After a change of `scale`, each device's last exact result became partial. After a change of `time`, exact 50 became exact 55.
- **Cause:** Every subscription brings the retained messages, and only equal readings are known for repeats. The former fix chose older settings for them, but only on a new session's first connection.
- **Fix:** `inputs/past_settings.py` records which settings read which topic, and until when. A retained message of their time is left out and named if they give one of its readings another value or time that could count. That replaces both the choice of settings and its fallback. After an upgrade the former settings are unknown, so on a resumed session a JSON message from before it is left out.
- **Not chosen:** A saved digest of each topic's last message needs a write for every message, or fails after a crash. Reading by the former settings conflicts with the session's queue, which goes by the present ones.
- **Cost:** One more small file, written when the settings change. A retained QoS 0 message that is published during that very stop is lost like any other at QoS 0, where it used to be read. A sender or a bridge that publishes an old message anew still gives a second value, since nothing marks it as retained.
- **Test:** `tests/gateway/test_retained.py`: `test_a_retained_message_counts_one_way_whatever_becomes_of_the_settings`, and the two after it.
- **Script:** `retained-message-is-read-again-by-new-settings.py`, also with `--twice` and `--time`.
- **Then:** A second tester had an unknown sensor's message held under the old settings, and its retained copy under the new. Both counted. A held retained message is now checked when it is taken (`test_a_held_message_and_its_retained_copy_count_one_way`).
