# Nodes refused whole reports for one value outside the range that they knew

- **Found by:** Three model testers, on 0.2.0.
- **How it showed:** A node that had missed a wider range refused 31 of 76 windows. A replaced node, which never knew
  the site's first range, refused a backlog, and every live report of a 0.1.0 gateway.
- **Cause:** Ingest checked each value against the widest range among the configurations that the node happened to know.
- **Fix:** Ingest checks only that a report is well formed and finite. When a block is built, a sensor whose figures are
  outside that block's range counts as silent, and `status` names it. The table of widest ranges is gone.
- **Tried and failed:** On paper: signing the founding ranges with the first `apply` would not help a site that has
  already made it.
- **Test:** `tests/node/test_remap.py::test_a_figure_out_of_range_silences_only_its_own_sensor`.
- **Script:** `cut-off-node-refuses-good-reports.py`, `replaced-node-refuses-backlog-after-range-narrowed.py`,
  `replaced-node-refuses-old-gateways-live-reports.py`
