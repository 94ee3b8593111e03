# Readers in `wait` were refused far below 1,000

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** With three cells the 334th got 503.
- **Cause:** A request took a place for each cell.
- **Fix:** It takes one.
- **Test:** `tests/api/test_manual.py::test_a_reader_in_wait_counts_once_however_many_cells_it_waits_for`.
- **Script:** `waiting-readers-refused-early.py`
