# A node that missed an edit left the added sensor out of a box

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** `/v1/windows/START?bbox=...` gave 200 and no rows on the node that had been paused, and an exact row on the
  others.
- **Cause:** It chose the cells that reach into the box by its old list, and did not choose again once it had the edit.
- **Fix:** The same check as for [a returned sensor](paused-node-serves-a-returned-sensors-old-result.md).
- **Test:** `tests/api/test_missed_edits.py::test_a_node_that_learns_of_an_edit_during_a_read_answers_as_its_peers_do`.
- **Script:** `paused-node-leaves-an-added-sensor-out-of-a-box.py`
