# An acknowledged report never reached the cell of a sensor that had returned

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** A recut retired the sensor, an edit brought it back while the cells were cut apart, and its gateway
  had missed both. It was exact in 0 of 10 windows.
- **Cause:** The node lacked the edit, found no cell for that sensor, and acknowledged the report once its other cells
  had it.
- **Fix:** Such a report is stored where it has a place, but acknowledged only by a node that a majority of the
  registrars have lately shown to lack no configuration.
- **Test:** `test_a_route_says_if_the_list_has_no_cell_for_one_of_the_reports_sensors`, and `tests/admin/test_apply.py`.
- **Script:** `returned-sensors-report-is-not-routed.py`
