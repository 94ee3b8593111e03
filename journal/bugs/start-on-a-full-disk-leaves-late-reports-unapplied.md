# A node that started on a full disk never applied late reports

- **Found by:** A model tester. It came with [the fix that lets such a node start](wholly-full-disk-cannot-be-read.md).
- **How it showed:** Once there was room, 12 windows stayed unknown until the next restart, though their reports were acknowledged. `status` was healthy.
- **Cause:** The store kept the connection with which it had first read its reports. On a full disk that one is immutable, and sees no later write.
- **Fix:** Such a connection is opened again for each read, as those to history already were.
- **Cost:** None.
- **Test:** `tests/storage/test_disk.py::test_a_replica_that_started_on_a_wholly_full_disk_reads_the_reports_that_it_stores_later`.
- **Script:** `restart-on-a-full-disk-leaves-late-reports-unapplied.py`.
