# After a recut, a restart with one node down stopped the feed

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** `/v1/changes` gave 503 while new windows were published.
- **Cause:** It follows every cell within reach of late data, and an ended cell's windows could not be confirmed.
- **Fix:** Such a cell is set aside, with the reader's place in it kept in the cursor. The stream ends once it can be
  confirmed again.
- **Test:** `tests/api/test_recuts.py::test_the_feed_goes_on_without_an_ended_cell_and_owes_its_revisions`.
- **Script:** `feed-stops-after-recut-and-restart.py`
