# A retired node admitted a revoked reader for some seconds

- **Found by:** A model tester.
- **How it showed:** For 1 to 6 s after `revoke` had exited 0, a retired node that still ran served the token.
- **Cause:** The command passed over nodes that are gone, though they serve reads through their peers.
- **Fix:** It tells them too. It does not fail if they are silent, since they are meant to be switched off. One that only the operator cannot reach hears it from its peers.
- **Cost:** Up to 6 s more for the command, if a retired node's address drops packets.
- **Test:** `tests/node/test_without_cells.py::test_a_revocation_reaches_a_retired_node_that_still_runs`.
- **Script:** `retired-node-admits-a-revoked-reader.py`.
