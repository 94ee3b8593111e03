# A backup that ran across a retraction was torn

- **Found by:** A model tester.
- **How it showed:** The one node that was restored from it had the misdated windows again, and could make no majority.
- **Cause:** The cells were copied before the timeline, which says what has been taken out of them. The chain was that of
  the backup's start.
- **Fix:** The timeline is copied first and the chain last, so the backup is like a disk that crashed before or during the
  retraction, and the restored node makes it again. A node also retracts again at its start if it holds a void window, which
  mends earlier backups.
- **Cost:** One look at the index for each retraction at a start.
- **Test:** `tests/node/test_timekeeper.py::test_a_backup_across_a_retraction_brings_nothing_of_it_back`, and the next.
- **Script:** `backup-across-a-retraction-brings-back-misdated-results.py`.
