# With an open end, an export hid what one cell lacked

- **Found by:** A model tester, on 0.3.0.
- **How it showed:** One cell had 100 earlier windows than the other. Without `--from`, nothing was said.
- **Cause:** Each cell was counted from its own first window to its own last.
- **Fix:** An open end is the first or last window of any cell, and all are counted over that range.
- **Test:** `tests/client/test_whole_answers.py::test_an_export_counts_what_some_cells_lack_at_an_open_end`.
- **Script:** `export-hides-a-cell-at-an-open-end.py`
