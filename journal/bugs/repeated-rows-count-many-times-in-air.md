# Repeated rows counted many times in `air` and `devices`

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** A reading that was in the file 40 times made its hour 49.2 for 14.2.
- **Cause:** Rows were added up as they came.
- **Fix:** Each sensor and time counts once, and not at all if it has two values. The search for conflicts shares that code, and
  now reads a large file once, where it read it once for each 20 million rows.
- **Cost:** The rows are sorted. Over 20 million go through temporary files, at 16 bytes each.
- **Test:** `tests/quality/test_devices.py::test_a_repeated_row_counts_once_and_a_conflicting_one_not_at_all`.
- **Script:** `repeated-rows-count-many-times-in-air.py`
