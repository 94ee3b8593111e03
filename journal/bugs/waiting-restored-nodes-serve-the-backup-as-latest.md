# Restored nodes that waited served the backup's last window as the latest

- **Found by:** A model, checking the fix for [restored nodes](restored-nodes-publish-without-their-edits.md) in 0.3.2.
- **How it showed:** Three restored nodes that published nothing answered `/readyz`, `/v1/latest` and `/v1/districts`
  with 200. A node that cannot keep a promise must answer 503, and never from stale data.
- **Cause:** The wait held back writes and votes. The nodes still confirmed each other's reads.
- **Fix:** It holds back reads too, as a lone node's wait does, and the 503 says how to end it.
- **Not chosen:** Refusing only the newest window. Exports and lists of cells confirm that window too, so history would
  have worked only in part.
- **Cost:** Nodes that were all restored on bundles, and that no gateway reaches, serve no history before `vicinal apply`.
  Nodes in the operator's own folder do not wait.
- **Test:** `tests/node/test_edit_check.py::test_it_stores_nothing_and_confirms_no_read_while_it_waits`
- **Script:** `restored-nodes-trust-the-first-gateway.py`
