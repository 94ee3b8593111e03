# A move to a copy from before the upgrade sent SQL back

- **Found by:** A model tester.
- **How it showed:** The store was copied under 0.4.0.dev1, and the site moved to it after the upgrade. `status` was healthy, and 48 of 150 results went from exact back to their estimates.
- **Cause:** That release's progress [names no store](sql-goes-back-after-a-move.md), which passed for the present one.
- **Fix:** Such a progress counts as that of the last store which the site named before level 3. So a move that 0.4.0.dev1 made needs no former store, and a later one does.
- **Cost:** None.
- **Test:** `tests/archive/test_keeping.py::test_nor_if_the_copy_is_from_before_the_upgrade`.
- **Script:** `move-of-a-copy-from-before-the-upgrade-sends-sql-back.py`.
