# A CSV export of an added or returned sensor had stray bytes or repeated rows

- **Found by:** A model tester, on the way to 0.3.1. 0.3.0 does the same.
- **How it showed:** An export of only a sensor, kind or district that was added in the period exited 0, but had 128 KiB
  of NULs before its first row. Where it was retired and put back, rows came more than once.
- **Cause:** A window without it gives an empty chunk, for which PyArrow's CSV writer writes out its buffer as it stands.
- **Fix:** `csv_rows`, which the API uses too, leaves out empty chunks.
- **Test:** `tests/api/test_configurations.py::test_an_export_of_what_only_some_windows_have_holds_each_row_once`.
- **Scripts:** `csv-export-of-added-sensor-is-corrupt.py`, `csv-export-of-retired-sensor-repeats-rows.py`
