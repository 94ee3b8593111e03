# A jammed queue of dated messages was never read

- **Found by:** A model tester, at 1a80009a.
- **How it showed:** With Mosquitto's `queue_qos0_messages`, a QoS 1 device's missed windows stayed unknown.
- **Cause:** Only probes showed a jam, and an input whose messages all have a time sends none.
- **Fix:** Such an input changes to MQTT 5 at the first QoS 0 message of a connection that began with a queue. At first any mix did that, and a second tester lost live readings to the reconnection.
- **Cost:** One more connection, for those inputs only.
- **Test:** `tests/gateway/test_retained.py::test_queued_qos_0_messages_hold_up_no_others_of_an_input_that_is_always_dated`.
- **Script:** `jammed-queue-of-dated-messages-stands-still.py`.
