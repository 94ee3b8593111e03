# A node that missed a floor served earlier windows under their old versions

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** After a restore, the replicas gave a window version 1,000,001. A spare that had been paused gave it version
  1.
- **Cause:** An edit that only raises a floor came into use with its first window. Until then replicas confirmed reads for nodes
  that lacked it.
- **Fix:** Such an edit is in use at once, as a retraction is.
- **Test:** `tests/api/test_missed_edits.py::test_an_edit_that_raises_a_floor_is_in_use_before_its_first_window`.
- **Script:** `paused-node-serves-versions-under-the-floor.py`
