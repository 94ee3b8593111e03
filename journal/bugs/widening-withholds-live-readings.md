# Without marks, each start on a busy topic withheld readings

- **Found by:** A model tester, at e6eaedb1.
- **Regression of:** 93ad37cb.
- **How it showed:** Under a read-only ACL, 50 undated readings at once, or 60 a second, made `status` unhealthy with no fault.
- **Cause:** The gateway connected again to widen its window, so what was in flight came twice and the bound on ages began anew.
- **Fix:** If the first scout finds marks forbidden, the gateway tries MQTT 5 from the start. A queue's rush no longer puts off the next proof by 10 s. Notices name a former queue that waits for a proof, and a queue of 100 or more that no mark could check.
- **Still open:** Undated messages are withheld until the first quiet time of 2 s, unless the gateway stopped cleanly in the same window. On RabbitMQ without marks, 10 messages a second never give one.
- **Test:** `tests/gateway/test_queues.py::test_without_marks_a_busy_topic_needs_no_second_connection`.
