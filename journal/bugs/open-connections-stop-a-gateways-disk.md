# A thousand open connections stopped a gateway

- **Found by:** A model tester.
- **How it showed:** With 1,100 devices connected, every post got 503, and the spool could not be written.
- **Cause:** Connections took every file descriptor.
- **Fix:** The gateway keeps descriptors for the disk and the uplink, and the low ones for MQTT. Past that it closes idle
  connections.
- **Cost:** None.
- **Test:** `tests/gateway/test_inputs.py::test_idle_connections_are_closed_before_they_take_the_descriptors_of_the_disk`.
- **Script:** `open-connections-stop-a-gateways-disk.py`.
