# A retired kind had no last result if its device stayed

- **Found by:** A model tester.
- **How it showed:** `/v1/sensors/ID?kind=pm25` gave no rows once only the PM2.5 sensor of that id was retired.
- **Cause:** The search for a last window went by the id alone.
- **Fix:** If none of the kinds asked for has a row, it finds the last window that has one. That holds for districts too.
- **Cost:** Asking for a kind that an id never had looks through its cells' edits.
- **Test:** `tests/api/test_retired_kinds.py`.
