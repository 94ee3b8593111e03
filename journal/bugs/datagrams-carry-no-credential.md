# Anyone who reaches a gateway's UDP port can send it readings (open)

- **Found by:** A model, reading the design of 0.2.0.
- **How it showed:** A datagram from any sender counts as the named sensor's reading.
- **Cause:** Its format has no place for a credential. It is meant for a radio bridge on the same machine.
- **Fix:** None is safe. Requiring a key would drop the readings of every sender that follows the released format, and
  an optional one protects nobody who does not set it. New gateways listen only on loopback. An upgraded one that still
  listens everywhere raises a notice, and HTTP and MQTT take credentials.
- **Test:** `tests/gateway/test_inputs.py::test_a_datagram_from_a_sender_without_a_credential_does_not_count`, an expected
  failure.
