# `score` failed an export whose ids begin with `+`

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** 144 results were not of the recording, and 144 were missing.
- **Cause:** The export guards such ids with an apostrophe, which `score` kept.
- **Fix:** It takes it off.
- **Test:** `tests/replay/test_result_file.py::test_ids_come_back_from_an_export_as_they_were`.
- **Script:** `score-fails-own-csv-export.py`
