# Restarting a node after another had moved cut off every gateway

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** In step 5 of replacing a node, 26 of 28 results of live sensors were first estimated, though
  `status` had said `healthy`.
- **Cause:** The other nodes dialled the old address until they restarted, so n2 had no peer while n1 was down.
- **Fix:** A node dials a peer at the address that the peer gives, if that is not the one in the signed configuration.
  Otherwise `site.toml` wins, as it may name a relay.
- **Test:** `tests/node/test_strangers.py::test_a_peer_is_dialled_where_it_says_that_it_has_moved_to`.
- **Script:** `host-change-restart-cuts-off-all-gateways.py`
