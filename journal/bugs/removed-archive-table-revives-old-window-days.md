# Taking `[archive]` out revived the bundles' table

- **Found by:** A model tester.
- **How it showed:** The nodes went back to an old `window_days`, and deleted windows that the operator had since chosen
  to keep.
- **Cause:** A configuration with no table meant "as in each node's file".
- **Fix:** A node's file counts only until a table is signed. Nodes also tell `apply` of their own table, so that at level
  3 it can end one that was never signed.
- **Cost:** With no table, evicted history cannot be read, and `status` says so.
- **Test:** `tests/site/test_keeping.py::test_taking_the_table_out_ends_the_archive_whatever_the_bundles_say`.
- **Script:** `removed-archive-table-revives-old-window-days.py`.
