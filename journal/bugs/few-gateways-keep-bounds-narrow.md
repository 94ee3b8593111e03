# In a town of a few gateways whose levels moved apart, bounds stayed narrow

- **Found by:** A model tester, after 0.3.2.
- **How it showed:** Two of six or eight gateways died. Then the live ones moved by up to 15 µg/m³ either way, and the dead
  ones by 10. 95% bounds held 82% to 85%, and nothing was unknown.
- **Cause:** So small a network has no clusters, and each witness is compared with its nearest sensors. Those are mostly
  of its own gateway and moved with it, so it seemed to have strayed little.
- **Fix:** That of [the sharp edge](sharp-edged-patch-breaks-coverage.md), which needs only two live clusters. The tester's
  towns now hold 99%.
- **Attempts that failed:** Heeding only the 40 nearest sensors left the town of eight at 85%, so a small network heeds all.
- **Test:** `tests/estimator/test_edges.py::test_bounds_hold_when_a_few_gateways_move_apart_and_the_silent_ones_less`.
