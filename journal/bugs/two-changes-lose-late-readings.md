# After two changes, older late readings no longer counted

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** A retired sensor's backlog was refused, and the two halves of another's window were never joined.
- **Cause:** Only one earlier list was kept, and a stored window of any other was ignored.
- **Fix:** The schedule reaches back over `lateness_days`, and stored windows move between its lists.
- **Test:** `tests/gateway/test_terms.py::test_late_readings_from_before_two_changes_count`.
- **Scripts:** `two-changes-lose-late-readings.py`, `second-edit-drops-retired-sensors-late-data.py`
