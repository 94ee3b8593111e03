# `status` and Prometheus missed a cell whose nodes were all down

- **Found by:** Two model testers, on 0.2.0.
- **How it showed:** `status` exited 0 and did not list the cell. No critical rule fired.
- **Cause:** Both knew only the cells that answering nodes held.
- **Fix:** Every node names all the cells of the plan, in its status and as `vicinal_planned_cell`. One that nobody
  reports has no majority.
- **Test:** `tests/client/test_survey.py::test_a_cell_that_no_node_answers_for_has_no_majority`, and the test of the
  rule after it.
- **Script:** `status-exits-0-with-a-whole-cell-down.py`, `no-critical-rule-fires-for-a-dead-cell.py`
