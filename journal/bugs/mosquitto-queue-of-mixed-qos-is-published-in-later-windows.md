# Old readings from Mosquitto's queue were exact in later windows

- **Found by:** A model tester.
- **How it showed:** With `queue_qos0_messages`, Mosquitto 2.0.11 and one sensor of twenty at QoS 0, readings up to 24 s
  old were exact after a gateway's restart.
- **Cause:** The gateway took an idle window for an empty queue. That broker loses a place in its window for each queued
  QoS 0 message, and after twenty its queue stands still.
- **Fix:** If a QoS 0 message comes on a resumed session before the queue has been shown empty, nothing on that
  connection proves it empty. The gateway connects again by MQTT 5, whose window of 16,384 outlasts the queue. A marker
  through the queue was tried first, with a bare client: a retained QoS 1 message came at once, ahead of 400 queued
  ones.
- **Cost:** One more connection after such a start. QoS 0 messages that the broker does not queue can be lost in that
  moment.
- **Test:**
  `tests/gateway/test_freshness.py::test_an_idle_window_proves_nothing_if_queued_qos_0_messages_may_have_used_it_up`.
- **Script:** `mosquitto-queue-of-mixed-qos-is-published-in-later-windows.py`.
