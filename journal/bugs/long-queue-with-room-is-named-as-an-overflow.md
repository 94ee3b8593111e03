# A hub named a long queue that had room as a possible overflow

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** In two runs at national size, and once it made the site unhealthy.
- **Cause:** Any 1,000 messages with no tick among them were taken for a full queue.
- **Fix:** That guess is deleted. A missing mark, will or tick, or a gap in packet ids, shows an overflow.
- **Test:** `tests/hub/test_broker.py::test_a_long_queue_that_had_room_is_not_named`.
