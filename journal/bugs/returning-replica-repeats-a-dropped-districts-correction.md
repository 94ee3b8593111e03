# A returning replica repeated a dropped district's correction

- **Found by:** A model tester, on six real nodes.
- **Regression of:** [The fix that sends those corrections](late-spell-in-a-renamed-district-is-never-corrected.md), which no release had.
- **How it showed:** Late data came in two batches, and got two corrections. A replica that had been down, or had lost its disk, then sent the whole spell under a third key.
- **Cause:** A correction's id follows from its spell, and the spell from what that replica has told before.
- **Fix:** From level 4 a replica asks its peers for their corrections before it reviews. It leaves them out if its disk contradicts one, since it may be behind.
- **Also, from reading the code:** Revisions were noted in memory for up to 2 s, so a power cut could lose the correction. A start now reviews each span whose digest has changed.
  An empty disk reviewed windows of any age. Backups left the corrections out.
- **Not kept:** Telling the whole spell each time, which needs no question to the peers, but repeats a growing spell when nothing has failed.
- **Open:** Below level 4, or with no peer in reach, the repeat remains. A review of one cell does not see the corrections that a later cell's blocks carried,
  so two recuts within `lateness_days` may repeat one. That was not run.
- **Tests:** `tests/alerts/test_departed.py`.
