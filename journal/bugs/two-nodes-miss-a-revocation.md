# Two nodes that both missed a revocation admit its holder (open)

- **Found by:** A model, reading 0.2.0.
- **How it showed:** With two nodes down, `revoke` said that it would reach them. The third then died, and they served
  the revoked reader.
- **Cause:** Each confirms its credentials with one peer.
- **Fix:** None is possible: their disks are just those of a site in which nothing was revoked, and which must serve
  with one node down. The command now says so when two or more nodes lack a change. `credentials list` also fetches
  first, as an old copy of the folder showed revoked holders.
- **Test:** `tests/node/test_revocation.py::test_two_nodes_that_missed_a_revocation_do_not_admit_its_holder`, an
  expected failure.
