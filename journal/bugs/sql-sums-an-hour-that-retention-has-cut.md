# SQL summed an hour that retention had cut into

- **Found by:** A model tester.
- **How it showed:** An exact hour became unknown under a lower version, on a site whose spans are not whole hours.
- **Cause:** The progress did not say what retention had deleted.
- **Fix:** From level 3 it has the floor, which is written before anything is deleted. An hour that begins before it has no
  row, as in the API.
- **Cost:** None.
- **Test:** `tests/archive/test_progress.py::test_an_hour_that_retention_has_cut_into_has_no_row`.
- **Script:** `sql-sums-hour-that-retention-has-cut.py`.
