# A restart published half a window as exact

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** With window = period and faster sensors, the report that SIGTERM saved went out first, as exact 10
  for a true 55.
- **Cause:** It had a full count, stayed due beside the whole window's report, and a tie goes to the first.
- **Fix:** A report that was spooled before its window ended is dropped once a later one holds its readings. If it does
  go out, the sensor's cadence keeps it from being exact.
- **Test:** `tests/gateway/test_completeness.py::test_the_report_of_a_stop_within_a_window_gives_way_to_the_whole_one`.
- **Script:** `restart-publishes-half-window-as-exact.py`
