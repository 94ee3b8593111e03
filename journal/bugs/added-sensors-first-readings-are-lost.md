# An added sensor's readings were lost while its gateway had not heard of it

- **Found by:** The model that wrote 0.3.0's fix for MQTT, as a limit of it.
- **How it showed:** A sensor was added while the gateway's uplink was down. Its datagrams were dropped. Its MQTT
  messages were acknowledged, and lost in a restart or when the clock was set.
- **Cause:** Only MQTT messages were held, only in memory, and only under the clock that had timed them.
- **Fix:** Datagrams are held too. While no node has stored a report for two windows, which is what a change of sensors
  takes, both are also written to a file, MQTT's before they are acknowledged. Under another clock their dated readings
  count.
- **Cost:** Up to 8 MiB more of memory, and 16 MiB of disk.
- **Test:** `tests/gateway/test_terms.py::test_an_added_sensors_messages_wait_until_the_nodes_have_been_heard`.
