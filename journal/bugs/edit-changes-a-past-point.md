# An edit of sensors changed points of earlier windows

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** A point that was partial became unknown, for past windows and ten minutes before the edit was due.
- **Cause:** The cell with the nearest sensor was chosen by the plan's newest list, and its block had been built under another.
- **Fix:** The cell is chosen by the list of the window that is asked for, or of the newest that is published.
- **Cost:** After an edit, a point takes the slower path until its cell is known to have published under the new list.
- **Test:** `tests/api/test_missed_edits.py::test_an_edit_changes_no_point_of_a_window_before_it`.
- **Script:** `edit-changes-a-past-point.py`
