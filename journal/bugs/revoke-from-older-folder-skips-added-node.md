# A revocation from an old copy of the folder missed a node or a token

- **Found by:** A model tester.
- **How it showed:** `revoke` exited 0 while an added node was paused, and that node then admitted the holder. Another tester
  saw it miss a token that a newer copy had issued. That script was lost, and a test reproduces its description. Earlier
  checks had argued that `status` can miss an undelivered revocation.
- **Cause:** The command called only the nodes of its own `site.toml`, and ended only the tokens that it had seen. `status`
  compared counts of endings.
- **Fix:** The command learns the nodes from the chain, and counts every certified node that was not told as absent. Each
  revocation adds an ending of its own, and a credential ends if every list that holds it lacks one of its holder's. No
  format changes. `status` first fetches the nodes' credentials if they know of more endings.
- **Cost:** A rotation in a copy that has not heard of a revocation is void, and must be repeated. The commands try a node
  that is down twice.
- **Test:** `tests/node/test_revocation.py::test_an_old_copy_of_the_folder_misses_no_added_node` and
  `::test_status_finds_an_undelivered_revocation_although_the_nodes_know_of_more`, and
  `tests/site/test_grants.py::test_a_revocation_ends_a_token_that_its_copy_of_the_folder_did_not_know`.
- **Script:** `revoke-from-older-folder-skips-added-node.py`.
