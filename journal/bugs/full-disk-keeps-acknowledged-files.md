# While its uplink worked, a gateway on a full disk deleted nothing

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Nothing was spooled, and a window whose readings came in two parts stayed partial.
- **Cause:** Files were deleted only if a chore found an unsaved report, which an acknowledgement removed within
  milliseconds.
- **Fix:** A write that finds the disk full deletes the oldest acknowledged files until it fits. Unsaved reports stay in
  memory once acknowledged, so late readings can join them.
- **Test:** `tests/gateway/test_full_disk.py::test_a_write_deletes_only_as_many_acknowledged_files_as_it_needs`,
  `tests/gateway/test_intake.py::test_a_full_disk_confirms_nothing_and_still_publishes_live_readings`.
- **Script:** `full-disk-keeps-acknowledged-files.py`
