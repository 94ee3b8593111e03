# The client gave up on a node that had missed a new token or kind

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** It raised `Unauthorized` or `InputError`, while two other nodes would have answered.
- **Cause:** It tried another node only after `Unavailable`.
- **Fix:** Such a refusal is raised only once each node has been tried. A wrong request therefore costs one request to
  each.
- **Test:** `tests/client/test_whole_answers.py::test_a_refusal_stands_only_if_no_other_node_answers`.
- **Script:** `client-gives-up-on-cut-off-node.py`
