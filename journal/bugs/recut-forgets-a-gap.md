# An alert that was told in a gap was never listed again after a recut

- **Found by:** The simulation of alerts' schedules.
- **How it showed:** An alert left the list for good in schedule 3191, whose builders had no disks, and in 60118 on 30 s windows.
- **Causes:** A new cell dropped the old one's gaps if they were over 30 windows old, and any cell kept only eight. Where cells had been joined,
  one old cell's blocks passed for the whole gap. In 3191 a recut left the district out, so no block could list its alert.
- **Fix:** A new cell keeps every gap, up to 64, and has the windows that it awaits handed over from other nodes. A window is missing while any cell's block is, and each district is merged apart.
  Readers search the gaps of a district that has left.
  Builders that never get a disk can find nothing, so in the test they now get theirs when the faults end.
- **Cost:** Districts stay `incomplete` through a recut, until the gap is filled.
- **Tests:** `test_it_is_one_story_when_the_builders_disks_are_empty_until_the_faults_end` and `test_a_gap_before_cells_were_joined…` in `tests/alerts/test_schedules.py`, and
  `tests/alerts/test_worker.py::test_an_old_gap_of_an_earlier_cell_on_other_nodes_is_searched_once_its_windows_are_back`.
