# A rebuild went by the operator's clock

- **Found by:** A model tester, on 0.4.0.dev1.
- **How it showed:** With that clock an hour behind, an exact result of version 3 became a partial one of version 1.
- **Cause:** A lone survivor that has restarted has no agreed time, and the floor's end then came from the operator's machine
  alone.
- **Fix:** It is the high median of that clock, the nodes' and their gateways', leaving out any from before the site last
  ran.
- **Cost:** None.
- **Test:** `tests/admin/test_rebuild.py::test_one_slow_clock_leaves_no_published_window_without_a_floor`
- **Script:** `rebuild-goes-by-the-operators-clock.py`
