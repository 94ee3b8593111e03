# A retained message was read by a new topic's settings

- **Found by:** A model tester, at 1a80009a.
- **How it showed:** After a change of topic and scale, each device's last reading of 204 became 20.4.
- **Cause:** The new session gets it before the former session's queue does.
- **Fix:** What a brand-new session gets as retained is older than it, and goes by the former session that matches.
- **Cost:** None. A later reconnection reads it by the present settings, if the device has sent nothing since. That is then a second value, which is named and widens the bound.
- **Test:** `tests/gateway/test_retained.py::test_each_message_is_read_one_way_however_sources_share_out_the_topics`.
- **Script:** `retained-message-is-read-by-the-new-settings.py`.
- **Then:** A second tester lost such a reading by correcting a wrong `format`. If the former settings find nothing in it, the present ones apply.
- **Replaced:** By the rule of [retained-message-counts-again-under-new-settings](retained-message-counts-again-under-new-settings.md).
