# An alert's version fell 30 windows after a recut

- **Found by:** A model tester.
- **How it showed:** All nodes were down over the start of a recut, and came back just under 30 windows after it. An open alert's version then fell, with no mark.
- **Cause:** Versions count from the newest checkpoint, and the new cell had none yet. After 30 windows, readers no longer look for the old cell's, and counted from zero.
- **Fix:** From then on they count from the window before the cell's first, which is no lower than any checkpoint of an earlier cell.
- **Cost:** None.
- **Test:** `tests/alerts/test_status.py::test_no_version_falls_when_a_new_cell_with_no_checkpoint_is_first_read_by_itself`.
- **Script:** `version-falls-30-windows-after-a-recut.py`.
