# A restored node took no word from peers that had joined since its backup

- **Found by:** A model tester, on the fix for [a small cell](small-cell-releases-restored-big-cell.md), which caused it.
- **How it showed:** One node was restored, with a backup and a bundle from before both its peers were replaced. With most
  gateways dead it waited a minute, where 0.3.2 waited 9 s.
- **Cause:** It went by its cells as they were at its start, and not by the plans that it then fetched.
- **Fix:** It keeps the peers and gateways that it has heard, and counts them against its newest cells.
- **Test:** `tests/node/test_edit_check.py::test_it_goes_by_its_cells_in_a_plan_that_it_fetches_after_its_start`
