# History was not oldest first across cells

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Each page went cell by cell.
- **Cause:** The cells' rows were joined in turn.
- **Fix:** They are merged by window.
- **Test:** `tests/client/test_whole_answers.py::test_history_is_oldest_first_across_cells`.
- **Script:** `history-of-cells-out-of-order.py`
