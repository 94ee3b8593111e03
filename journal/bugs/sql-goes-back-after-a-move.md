# SQL went back just after the archive was moved

- **Found by:** A model tester.
- **How it showed:** Late data was archived between the copy and `apply`. SQL then gave version 1 again, until the nodes had
  copied that span.
- **Cause:** The copied progress passed for current.
- **Fix:** From level 3 the progress names the store that a replica last found to lack nothing. While any cell's names a
  former store, SQL reads that one, or fails.
- **Cost:** SQL needs the former store until the nodes have checked the new one, also if only its address has changed.
- **Test:** `tests/archive/test_keeping.py::test_sql_does_not_go_back_to_the_copy_that_the_archive_moves_to`.
- **Script:** `sql-goes-back-after-a-move.py`.
