# SQL went back when the archive returned to a former store

- **Found by:** A model tester, reading [a fix](sql-goes-back-after-a-move.md).
- **How it showed:** In a test, the archive moved away, gained a window and moved back. SQL gave four windows in place of five,
  until the nodes had copied it.
- **Cause:** The old store's progress still named that store as the one that lacks nothing.
- **Fix:** Each stay in a store has its own number. SQL reads the latest former store that the nodes found whole.
- **Cost:** If a store in between cannot be read, SQL fails until the nodes have checked the present one.
- **Test:** `tests/archive/test_keeping.py::test_sql_does_not_go_back_when_the_archive_returns_to_a_former_store`.
