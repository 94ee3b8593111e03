# A cell that retention had emptied fired the critical rule

- **Found by:** A model tester, on 0.3.0.
- **How it showed:** After a restart, its newest window's age was days, which meets `VicinalNotPublishing`.
- **Cause:** The fix for a new cell that never publishes dated every empty cell from its first window, ended ones too.
- **Fix:** Only a cell of the plan in force is dated so.
- **Test:** `test_an_ended_cell_with_no_windows_left_has_no_age`
- **Script:** `deleted-cell-fires-not-publishing.py`
