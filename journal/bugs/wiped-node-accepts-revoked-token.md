# A wiped node served a token that had been revoked long before

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** With no peer up, it gave that token the sensor list, its status and its metrics.
- **Cause:** It went by its bundle's credentials until it reached a peer.
- **Fix:** A node that has peers answers tokens with 503 until one of them, or the operator, has shown its credentials.
  The cost: a node that starts with no peer up can be looked at only with its own bundle's token.
- **Test:**
  `tests/node/test_revocation.py::test_a_node_that_missed_a_revocation_admits_only_itself_until_it_hears_a_peer`.
- **Script:** `wiped-node-accepts-revoked-token.py`
