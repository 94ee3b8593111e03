# A queue that took over 30 s to drain was published as the present

- **Found by:** A model tester, on unreleased 0.3.0.
- **How it showed:** Over a link of 8 kbit/s, sensors that read 20 were exact at 270.
- **Cause:** Messages counted as replays for 30 s at most.
- **Fix:** They do until a probe shows the broker's queue empty.
- **Test:** `tests/gateway/test_freshness.py::test_no_message_is_older_than_its_bound_and_live_ones_are_known_as_such`.
- **Script:** `long-mqtt-queue-is-published-as-new.py`
