# A full disk silenced an MQTT gateway whose uplink worked

- **Found by:** A model tester, on unreleased 0.3.0.
- **How it showed:** Every window was estimated, and stayed so once there was room. 0.2.0 had delivered them.
- **Cause:** Acknowledgements waited for the message log. The broker sent no more after 20, and dropped what exceeded
  its queue of 1,000.
- **Fix:** The log sets 1 MiB aside, and writes over it while the disk is full. If even that fails, as on a read-only
  card, the gateway asks for more messages in flight: see [mqtt-is-acknowledged-early.md](mqtt-is-acknowledged-early.md).
- **Test:**
  `tests/gateway/test_intake.py::test_on_a_full_disk_spare_files_take_messages_for_as_long_as_the_nodes_take_reports`,
  `tests/gateway/test_inputs.py::test_on_a_failed_disk_live_messages_count_and_the_broker_still_has_them_after_a_crash`.
- **Script:** `full-disk-silences-mqtt-gateway.py`
