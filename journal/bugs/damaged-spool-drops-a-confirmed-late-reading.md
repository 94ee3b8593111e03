# With a damaged spool, a late reading got 202 and was dropped

- **Found by:** A model tester.
- **How it showed:** After bits flipped in a spool file, a window's second reading got 202, and the window stayed exact with only its first.
- **Cause:** A window whose last record was damaged passed for one with no report, or with only an earlier one. The nodes kept their own report, which was as full as the new one.
- **Fix:** `spool/damage.py` finds the windows of the damaged records that may have been delivered. Their late readings get 422 and go to `uncounted.csv`. A torn last write and an undelivered report are left out, as the log still has their readings. Refusing the whole file's windows was simpler, but would have withheld a broker's queue after every power cut.
- **Cost:** A flip in a window's number can also close one other window to late readings.
- **Test:** `tests/gateway/test_bad_disks.py`: `test_whichever_bit_of_the_spool_flips_a_late_reading_counts_or_is_named`, which also passed with `VICINAL_FLIPS=2000`.
- **Script:** `damaged-spool-drops-a-confirmed-late-reading.py`.
