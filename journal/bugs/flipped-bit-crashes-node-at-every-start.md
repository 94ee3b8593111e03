# One flipped bit crashed a node at every start

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** A `TypeError` in `history.checksums`. On a running peer, the same error kept a restarted node from
  catching up.
- **Cause:** A flip in a record's header turns the checksum into a float, a blob or NULL, and it was shifted unchecked.
- **Fix:** Anything but a 32-bit whole number is damage, so the file is mended from a peer.
- **Test:** `tests/storage/test_damage.py::test_a_checksum_of_another_type_is_mended_when_peers_compare_it`.
- **Script:** `flipped-bit-crashes-node-at-every-start.py`, `flipped-bit-on-peer-blocks-catch-up.py`
