# Restored nodes counted the gateways of all their cells together

- **Found by:** A model tester, on the fix for [a small cell](small-cell-releases-restored-big-cell.md). 0.3.2 does the same.
- **How it showed:** Four nodes with three overlapping cells were restored on old bundles. One cell's three gateways had
  missed a calibration, and came 20 s before the other four. Another cell published exact windows without their offset.
- **Cause:** Those three were most of the gateways of a node with two cells. It then vouched for both, though it had heard
  no gateway of the second.
- **Fix:** A node must hear most gateways of each of its cells. The minute's limit stays.
- **Cost:** If half of any one cell's gateways are dead, its restored nodes wait that minute and not 4 s, unless their peers
  have run for a minute.
- **Test:** `tests/node/test_edit_check.py::test_most_gateways_of_one_cell_do_not_speak_for_its_other_cells`
