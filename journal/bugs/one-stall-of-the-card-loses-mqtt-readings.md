# A gateway that waited for its disk did not always ask the broker for room

- **Found by:** A model tester, on unreleased 0.3.1.
- **How it showed:** The broker dropped readings during one sync of 8 s. On a shared topic with the uplink down, it dropped
  a quarter of the gateway's own, with no notice.
- **Cause:** Only a sync of the log that had ended, and had taken 20 ms, counted as slow. The second case came from saving
  unknown sensors' messages, whose syncs were not timed.
- **Fix:** All that an acknowledgement waits for is timed, 10 ms counts as slow, and a timer notices a sync that hangs.
- **Test:** `tests/gateway/test_saver.py::test_it_always_waits_for_the_sync_and_asks_for_room_before_the_brokers_queue_overflows`.
- **Scripts:** `one-stall-of-the-card-loses-mqtt-readings.py`, `outage-on-a-shared-topic-loses-mqtt-readings.py`
