# A damaged block was said to be copied again, and was not

- **Found by:** A model tester.
- **How it showed:** After a flip on one hub and then an empty disk on the other, a confirmed reading no longer counted.
- **Cause:** The twin's cursor was reset only in memory, and a frame on its way put it back.
- **Fix:** The damaged row and the cursors are deleted in one transaction, and the hub opens its log again as after a restart. So it covers for no twin until it has copied all. Each second, 64 more blocks are checked, and none is sent unchecked.
- **Cost:** Each find of damage ends the hub's connections for a moment, and copies the twin's whole log.
- **Test:** `tests/hub/test_log.py`: `test_a_damaged_block_alone_is_deleted_and_nothing_more_is_written_until_the_log_is_opened_again`.
- **Script:** `damaged-block-is-not-copied-again.py`.
