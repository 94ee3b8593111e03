# One flipped bit made a hub rewrite another window

- **Found by:** A model tester.
- **How it showed:** A flip in a window's number, in the log's index, turned an exact 10 into an exact 105.
- **Cause:** A block's checksum covered only its readings, and not its window. Indexes and notes had none.
- **Fix:** Each row has a checksum of all its columns and the site. A window's blocks are found through two indexes, which must agree. See [the log's checks](../hub-log-checks.md).
- **Test:** `tests/hub/test_log.py`: `test_no_flipped_bit_changes_or_hides_anything_unnamed_or_keeps_the_log_shut`.
- **Script:** `flipped-bit-makes-a-hub-rewrite-another-window.py`.
