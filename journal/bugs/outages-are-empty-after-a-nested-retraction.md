# The list of outages was empty after a retraction within another

- **Found by:** A model tester.
- **How it showed:** For 0.5 to 3 s, `/v1/outages` listed nothing and named no district as `unavailable`.
- **Cause:** The newest block was a retracted window that had been published again. Such a block has no record, and the reader took that for a cell with no outages.
- **Fix:** The cell's districts are `unavailable` until a live block has carried the outages over.
- **Cost:** None.
- **Test:** The last test of `tests/outages/test_retracted.py`.
