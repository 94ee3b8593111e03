# An edit during a partition between cells lost the added sensors' acknowledged reports

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** `apply` exited 0. The cut-off cell published 15 windows under the old list, and the new gateway's
  reports for them were acknowledged and never published.
- **Cause:** An edit reached other cells only from the registrars, and a window keeps the list that it was first
  published under.
- **Fix:** `apply` refuses an edit unless it reaches a majority of each cell whose sensors, calibration or kinds it
  changes, and then brings it to every node itself. If such a cell is lost in the moment between the two, it fails and
  says to run it again. Readings of the windows that the cell publishes meanwhile are still acknowledged, counted in
  `status`, and not published.
- **Tried and failed:** On paper: letting a revision move to the newer list would change exact district results.
- **Test:** `tests/admin/test_apply.py`.
- **Expected failure:** The cost is that an edit needs a majority of each cell whose sensors it changes:
  `tests/admin/test_apply.py::test_an_edit_needs_only_the_first_cells_nodes`.
- **Script:** `edit-during-partition-loses-acknowledged-reports.py`
- **Closed:** Readings that their window's list lacks are refused, and named in `status`. The need for two nodes of each
  changed cell is intended, so its expected failure is deleted. See [the start read](../start-read.md).
