# The hour of a recut was measured only if no reading was missing

- **Found by:** A model tester, on 0.4.0.dev1.
- **How it showed:** No sensor or district had that hour, though 92% of its readings came.
- **Cause:** No cell has the whole hour, so it was read from history, which does not say what was measured.
- **Fix:** Each cell sends its sums for such an hour, and the report adds them.
- **Cost:** Tables of hours have one more field, at their end, which earlier releases pass over.
- **Test:** `tests/report/test_agreement.py::test_measured_hours_are_those_of_the_readings_by_the_list_of_their_time`
- **Script:** `hour-of-a-recut-is-not-measured.py`
