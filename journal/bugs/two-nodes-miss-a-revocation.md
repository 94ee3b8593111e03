# Two nodes that both missed a revocation admit its holder (a stated limit)

- **Found by:** A model, reading 0.2.0.
- **How it showed:** With two nodes down, `revoke` said that it would reach them. The third then died, and they served
  the revoked reader.
- **Cause:** Each confirms its credentials with one peer.
- **Fix:** None is possible: their disks are just those of a site in which nothing was revoked, and which must serve
  with one node down. So `revoke` exits 1 unless every node has the change, and `status` names
  each node that lacks it. See `../safe-defaults.md`.
- **Test:** `tests/node/test_revocation.py::test_two_nodes_that_missed_a_revocation_admit_its_holder_until_the_command_succeeds`
