# Readings that two gateways confirmed for one window were not added up

- **Found by:** A model tester.
- **How it showed:** Sensors changed over in mid-window. Five of ten confirmed readings counted.
- **Cause:** As after [a new disk](new-gateway-disk-drops-half-of-a-window.md).
- **Fix:** The same. Having the old gateway refuse them would not help one that is cut off.
- **Cost:** None more.
- **Test:** `tests/publisher/test_parts.py::test_parts_that_leave_a_gap_all_count_and_bound_the_truth`.
- **Script:** `moved-sensors-window-loses-one-gateways-readings.py`.
