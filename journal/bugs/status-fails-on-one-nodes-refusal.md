# `status` showed nothing if one node refused its token

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** After a rotation, one cut-off node had not heard of the new token. `status` exited 2 and blamed the token.
- **Cause:** The survey caught only `Unavailable` from each node.
- **Fix:** Such a node is shown with its refusal. The refusal stands only if no node gives a status.
- **Test:** `tests/client/test_half_failed_nodes.py::test_a_survey_shows_the_node_that_refuses_a_token_and_fails_only_if_all_do`.
- **Script:** `status-fails-on-one-nodes-refusal.py`
