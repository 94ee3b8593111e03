# After a full disk, a hub locked itself out of its log

- **Found by:** A model tester.
- **How it showed:** It refused everything with `database is locked`, for up to 94 s after there was room.
- **Cause:** A log that failed to open kept its connection, and so its lock, until the garbage collector came by.
- **Fix:** The connection is closed on any failure.
- **Test:** `tests/hub/test_log.py`: `test_a_log_that_could_not_be_opened_on_a_full_disk_opens_as_soon_as_there_is_room`.
- **Script:** `hub-stays-locked-out-after-a-full-disk.py`.
