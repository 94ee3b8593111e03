# Nodes that were restored before the share was mounted never took up the archive

- **Found by:** A model tester.
- **How it showed:** SQL had 360 windows that the API lacked. Windows that had been filled as unknown stayed so after a
  restart.
- **Cause:** The bare mount point passed for an empty store, and the replica looked only once. Two first versions have the
  same serials.
- **Fix:** It looks again whenever a store changes. For the time between the backup and the restore, and that of its last
  stop, it also compares each span's last block. A backup keeps the note of which folders are shares, so that their bare
  mount points are waited for.
- **Cost:** A few small reads for each span of those times, at each start.
- **Test:** `tests/archive/test_take_up.py::test_an_archive_that_appears_only_after_the_windows_were_filled_is_taken_up`.
- **Script:** `restore-before-the-share-is-mounted-never-takes-up.py`, `hours-filled-before-take-up-stay-unknown.py`.
