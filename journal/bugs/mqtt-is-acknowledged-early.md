# On a slow or failed disk, MQTT messages were acknowledged before they were safe

- **Found by:** The model that wrote it, as a known issue of 0.3.0.
- **How it showed:** On a failed disk, a crash lost acknowledged messages that had not reached the nodes. On a slow one,
  a power cut could lose those of the last sync or two.
- **Cause:** It was deliberate. A broker sends 20 messages without an acknowledgement, and soon drops the rest.
- **Fix:** A message is acknowledged only once it is synced, or the nodes have every report that holds it. A gateway that
  falls behind connects again by MQTT 5, whose Receive Maximum lifts the limit. It starts with 3.1.1, which every broker
  speaks, and goes back to that if it is refused.
- **Cost:** The change of connection drops the undated messages of that moment. A broker that keeps its limit now drops
  what a slow or failed disk cannot take, with a notice from the gateway. It has not been told that they are safe.
  With a failed disk, 100 messages a second and a crash, Mosquitto's queue of 1,000 overflowed during the restart in two
  runs of three. That cost 2% of one window at most, where 0.3.0 lost half of it.
- **Test:** `tests/gateway/test_saver.py`,
  `tests/gateway/test_inputs.py::test_on_a_failed_disk_live_messages_count_and_the_broker_still_has_them_after_a_crash`.
