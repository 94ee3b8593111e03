# Undated messages from the broker's queue could be taken for new ones

- **Found by:** A test that failed now and then on busy cores, on unreleased 0.3.1.
- **How it showed:** In 3 of 150 runs, most of a queue of 300 undated messages was dated by its arrival.
- **Cause:** For the sake of a failed disk, more messages in flight than at the last probe had been made to show that the
  queue was empty. But while it drains a queue, Mosquitto 2.0.11 sends up to 20 messages for each acknowledgement.
- **Fix:** That counts only by MQTT 5, and only while nothing has been acknowledged since the probe left.
- **Test:** `tests/gateway/test_freshness.py::test_a_broker_that_sends_more_than_is_acknowledged_has_not_shown_its_queue_empty`.
