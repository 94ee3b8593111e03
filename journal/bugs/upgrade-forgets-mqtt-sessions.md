# An upgrade forgot the former MQTT sessions

- **Found by:** A model tester, upgrading a gateway from bcb80127.
- **How it showed:** The gateway called `session` damaged. If the topic changed at that restart, none of four queued readings counted.
- **Cause:** The record changed its form under the same name.
- **Fix:** The first form is read too.
- **Cost:** That form has no settings or account. Its queues are read by the present settings, and a source must keep its name at that restart.
- **Test:** `tests/gateway/test_retained.py::test_a_record_that_has_only_topics_still_leads_to_their_sessions`.
- **Script:** `upgrade-forgets-mqtt-sessions.py`.
