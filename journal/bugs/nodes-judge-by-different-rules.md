# Until the first `apply`, nodes can judge by different rules

- **Found by:** A model, in the manual of 0.2.0.
- **How it showed:** A rule that is in one node's first `alerts.toml` alone is judged only while that node publishes.
- **Cause:** Nodes cannot sign settings, so each keeps those of its first start. They compare them, and `vicinal status`
  is unhealthy until an `apply`.
- **Why no fix is safe:** Nothing says which file the operator meant. The majority's would silently drop a rule that was
  added at one node. All of them together cannot hold two rules of one name. To refuse to publish would stop every alert.
  `journal/edits.md` has the other options.
- **Test:** `tests/alerts/test_settings.py::test_nodes_whose_first_files_differ_judge_by_the_same_rules`, which is expected
  to fail
- **Closed:** Nodes publish together only with the same settings. One that is outvoted takes up the registrars', and warns.
  See [the start read](../start-read.md) and `tests/node/test_start_read.py`.
