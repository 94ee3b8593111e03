# RabbitMQ's queue of undated readings was exact in a later window

- **Found by:** A model tester, at ec1130d2.
- **How it showed:** After a stop of 100 s, 40 results were exact and up to 60 s old. It was a race.
- **Cause:** As for [the abandoned queue](former-queue-is-abandoned-on-rabbitmq.md). The rest of the queue was dated by its arrival.
- **Fix:** A queue counts as read on a mark, or after a quiet time in which the broker had room. See [the design](../broker-queues.md).
- **Cost:** Where marks are forbidden, undated messages are withheld for some seconds after a connection, and on a busy topic of RabbitMQ for good, with a notice.
- **Test:** `tests/gateway/test_freshness.py::test_a_queue_that_follows_acknowledgements_late_is_never_taken_for_empty`, and `test_queues.py`.
- **Script:** `rabbitmq-queue-is-published-in-a-later-window.py`.
