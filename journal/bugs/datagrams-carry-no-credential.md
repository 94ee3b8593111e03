# Anyone who reaches a gateway's UDP port can send it readings

- **Found by:** A model, reading the design of 0.2.0.
- **How it showed:** A datagram from any sender counts as the named sensor's reading.
- **Cause:** Its format has no place for a credential. It is meant for a radio bridge on the same machine.
- **Fix:** Off loopback a gateway starts only with a key, or with `unauthenticated = true`. `enabled = false` closes the
  port. An earlier release only raised a notice, for fear of dropping remote senders' readings. Refusing to start, with
  the line to add, drops none in silence. See `../safe-defaults.md`.
- **Test:** `tests/gateway/test_inputs.py::test_a_datagram_from_a_sender_without_a_credential_does_not_count`
