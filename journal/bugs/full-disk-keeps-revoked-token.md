# A node that could not write kept serving a revoked token

- **Found by:** Two model testers, on 0.2.0.
- **How it showed:** With a full disk, n3 heard both peers and still gave the revoked reader the newest results.
- **Cause:** Credentials came into force only by being written and read back, in both of the node's processes.
- **Fix:** They hold in memory first, and the node tells its read process directly. Saving is tried again each second.
- **Test:** `tests/node/test_revocation.py::test_a_node_that_cannot_save_a_revocation_obeys_it`.
- **Script:** `full-disk-keeps-revoked-token.py`, `full-disk-keeps-revoked-token-valid.py`
