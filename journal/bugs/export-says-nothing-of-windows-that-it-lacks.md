# An export lacked more windows than it said

- **Found by:** A model tester, on 0.3.0.
- **How it showed:** While the nodes filled a gap, a file lacked 38 of 63 windows and the command said nothing.
- **Cause:** The published windows were counted after the file was written.
- **Fix:** The range is fixed and counted before anything is read. A window that comes meanwhile may be in the file,
  and yet be counted as not published.
- **Test:** `tests/client/test_whole_answers.py::test_a_window_that_is_published_during_an_export_hides_no_gap`.
- **Script:** `export-says-nothing-of-windows-that-it-lacks.py`
