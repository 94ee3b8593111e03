# A move of an archive whose table was never applied sent SQL back

- **Found by:** A model tester.
- **How it showed:** 0.4.0.dev1 ran with `[archive]` only in `site.toml`, and the store was copied. After the upgrade, the first `apply` moved to that copy. `status` was healthy, and 54 of 150
  results went from exact back to their estimates. With no upgrade, SQL went back only until the nodes had checked the copy.
- **Cause:** The chain of configurations never named the former store. And an earlier release's progress [counted as a former store's](copy-from-before-the-upgrade-sends-sql-back.md) only if a table had been signed before level 3.
- **Fix:** The first change to sign a table records the one in the nodes' files, if that differs. If none was signed before level 3, such a progress counts as the first store's.
- **Cost:** One more optional field in format 7 of configurations, `former_archive`.
- **Test:** `tests/archive/test_keeping.py::test_nor_if_the_table_was_only_in_the_nodes_files`.
- **Script:** `move-of-a-never-applied-archive-sends-sql-back.py`.
