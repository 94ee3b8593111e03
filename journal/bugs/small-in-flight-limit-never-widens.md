# A broker with a low limit of messages in flight dropped readings behind a slow card

- **Found by:** A model tester, on 0.3.1.
- **How it showed:** With `max_inflight_messages 10`, one sync of 8 s lost 46% of a window, and raised no notice.
- **Cause:** The gateway asked for more room only once 16 messages waited, and such a broker never sends so many.
- **Fix:** In a stall it also counts the messages that its usual rate would have brought. On a disk that is never idle, a
  count that keeps reaching the same ceiling is taken for the broker's limit.
- **Considered:** Connecting anew after any slow sync. That would cost quiet sites undated messages for nothing.
- **Test:** `tests/gateway/test_saver.py::test_it_always_waits_for_the_sync_and_asks_for_room_before_the_brokers_queue_overflows`.
- **Script:** `small-in-flight-limit-never-widens.py`
