# An overflow went unnamed if the gateway stopped while it read the queue

- **Found by:** A model tester, at e6eaedb1.
- **How it showed:** In a test, the next process found room for its own mark, and said nothing.
- **Cause:** Only the connection knew which mark it awaited.
- **Fix:** The `queues` record keeps the scouts' marks until they come back, or are found missing.
- **Test:** `tests/gateway/test_queues.py::test_an_overflow_is_named_though_the_gateway_stopped_while_it_read_the_queue`.
