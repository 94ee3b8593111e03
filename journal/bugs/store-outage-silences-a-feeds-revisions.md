# While the archive was down, a resumed feed sent no revisions

- **Found by:** A model tester.
- **How it showed:** A subscriber that was owed one evicted window got new windows, but no revision of any, and `partial` named nothing.
- **Cause:** Revisions go oldest first, and the stream ended at the first that could not be read. The client resumed at once, and met it again.
- **Fix:** That window and the others of its span are put off, and tried every 2 s beside the stream. Meanwhile the cursor keeps what the reader had of the cell, and a partial stream names its districts.
- **Cost:** A reader that resumes meanwhile gets more repeats. A stream that is not partial is not told of the delay.
- **Test:** `tests/api/test_put_off.py`.
