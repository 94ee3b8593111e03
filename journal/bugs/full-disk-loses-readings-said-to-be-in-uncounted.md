# On a full disk, readings said to be in `uncounted.csv` were lost

- **Found by:** A model tester.
- **How it showed:** Five acknowledged readings were in neither the results nor the file.
- **Cause:** A failed write of that file was ignored, and the log's copy was deleted.
- **Fix:** The log keeps a reading until its line is written. A notice says when one is not kept.
- **Cost:** None.
- **Test:** `tests/gateway/test_full_disk.py::test_a_reading_that_cannot_count_stays_in_the_log_until_it_is_kept_by_name`.
- **Script:** `full-disk-loses-readings-said-to-be-in-uncounted.py`.
