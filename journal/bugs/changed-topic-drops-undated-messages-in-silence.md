# While hubs' topics differed, one dropped undated messages

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** 14 of 15 messages on the new topics vanished, and both hubs were safe to stop.
- **Cause:** Spans of ticks passed for cover, whatever the topic.
- **Fix:** Spans prove nothing about a message now. Twins tell each other their topics, `status` names a difference, and a hub that hears what its twin cannot is not safe to stop. See [undated messages](../undated-messages.md).
- **Test:** `tests/hub/test_undated.py::test_while_a_wider_topic_is_rolled_out_its_messages_count_and_their_hub_is_not_safe_to_stop`.
- **Script:** `changed-topic-drops-undated-messages-in-silence.py`
