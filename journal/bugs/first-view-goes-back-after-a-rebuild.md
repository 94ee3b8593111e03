# After a rebuild, a district's hour went back in the view `first`

- **Found by:** A model tester.
- **How it showed:** Its version went from 1 to 1,000,001, and to 1 again at the next revision.
- **Cause:** Raising a block's versions left out its districts' first rows.
- **Fix:** They are raised too.
- **Cost:** None.
- **Test:** `tests/publisher/test_raised.py`.
- **Script:** `first-view-hour-goes-back-after-a-rebuild.py`.
