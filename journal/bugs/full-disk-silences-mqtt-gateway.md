# A full disk silenced an MQTT gateway whose uplink worked

- **Found by:** A model tester, on unreleased 0.3.0.
- **How it showed:** Every window was estimated, and stayed so once there was room. 0.2.0 had delivered them.
- **Cause:** Acknowledgements waited for the message log. The broker sent no more after 20, and dropped what exceeded
  its queue of 1,000.
- **Fix:** The log sets 1 MiB aside, and writes over it while the disk is full. If even that fails, as on a read-only
  card, messages are acknowledged from memory with a notice: that risks a window in a crash, where waiting is sure to
  lose them all.
- **Test:**
  `tests/gateway/test_intake.py::test_on_a_full_disk_spare_files_take_messages_for_as_long_as_the_nodes_take_reports`,
  `tests/gateway/test_inputs.py::test_a_failed_disk_stops_no_message_until_memory_is_full_and_then_the_broker_keeps_them`.
- **Script:** `full-disk-silences-mqtt-gateway.py`
