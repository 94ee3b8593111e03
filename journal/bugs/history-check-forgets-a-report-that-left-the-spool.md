# The history check forgot a report that a power cut took from the spool

- **Found by:** Seed 401024 of the whole simulation, at 861092af.
- **How it showed:** "Nothing counts twice": a window had two more readings of each of a gateway's sensors than the record said were sent.
- **Cause:** The record was wrong. It listed only what the spools held at the end. That gateway was killed just after it wrote a report. Its next process sent the report,
  which the nodes stored, and then lost its power. A start leaves the sync of the spool to the next close, but deletes no confirmed message before that sync.
- **Fix:** The record keeps each acknowledged report, so such a report may and must count. On the same commit with this change, the seed passes.
- **Test:** `tests/chaos/test_sent.py`
