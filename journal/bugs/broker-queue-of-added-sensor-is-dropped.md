# A gateway dropped an added sensor's queue seconds before it learned of the sensor

- **Found by:** A model tester, on unreleased 0.3.0.
- **How it showed:** It had been down during the edit. The broker's 45 readings were acknowledged, and the sensor stayed
  unknown.
- **Cause:** Unknown names are dropped as a message is parsed, and the broker is quicker than the first receipt.
- **Fix:** MQTT messages with unknown names are held, up to 8 MiB in memory, until 30 s after a node has next stored a
  report. A change of sensors files what it makes known. See also
  [added-sensors-first-readings-are-lost.md](added-sensors-first-readings-are-lost.md).
- **Test:** `tests/gateway/test_terms.py::test_an_added_sensors_messages_wait_until_the_nodes_have_been_heard`.
- **Script:** `broker-queue-of-added-sensor-is-dropped.py`
