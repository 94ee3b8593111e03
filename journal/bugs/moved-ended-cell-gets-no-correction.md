# A hazard in late data is never told if the ended cell has moved off the node that leads its successor

- **Found by:** A model tester.
- **How it showed:** In `moved-ended-cell-gets-no-correction.py`, which passed at 3e6476cb.
- **Cause:** The ended cells on other nodes were listed only when the worker opened the cell.
- **Fix:** An earlier cell is followed after it moves (24038b5e).
- **Test:** `tests/alerts/test_worker.py::test_an_earlier_cell_is_followed_once_it_has_moved_off_this_node`.
