# An edge far from an outage held back a true alert

- **Found by:** A model tester, before 0.3.3. It came with [the second fix for sharp edges](sharp-edged-patch-breaks-coverage.md),
  and was never released.
- **How it showed:** One or three gateways died in a corner of a town of 36. Then all of it passed a threshold, but for the
  column that was furthest away. The heat alert opened at minute 101 and the smoke alert at 147, against 83 and 78 on 0.3.2.
- **Cause:** Bounds reached to the lowest and highest of the 40 nearest live clusters, whatever lay between.
- **Fix:** A side counts only if it shows on the rim of the dark cluster's hole. The two alerts open at minutes 83 and 78
  again, and those of three more seeds in the same minutes as on 0.3.2.
- **Attempts that failed:** These were judged on 420 made-up towns in which a patch stepped or gateways' levels moved apart.
  Joining dark clusters into a hole only by their seven nearest lost one town of uneven density. A rim of the eight
  nearest lost one whose levels moved apart. A rim of the twelve nearest alone lost two, where a strip ran across empty land,
  so clusters in plain sight count too.
- **Checks:** In those towns and 420 new ones, no coverage that fell short was lower than before. None of 30 runs of the
  campaign at 60 gateways missed, before or after.
- **Cost:** A wholly silent patch that moves like another, screened-off patch is missed again, as on 0.3.2.
- **Still open:** An edge on the rim still delays an alert. In a town of 16 gateways, or where rims join across scattered
  outages, most live clusters are on the rim. In one such town a heat alert that 0.3.2 opened at minute 38 was still a warning
  at minute 70.
- **Test:** `tests/estimator/test_edges.py::test_an_edge_that_live_clusters_screen_off_does_not_lower_the_bounds` and
  `tests/estimator/test_edges.py::test_bounds_hold_when_a_silent_patch_joins_its_live_part_across_empty_land`.
- **Closed:** As a stated cost. A screened-off edge still does not count, but when all around a hole steps at once, its bounds
  reach back to the last level, so the alert can wait for live sensors: see [the journal](../estimator-room.md).
