# On a site grown from one node, the feed needed that node

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Both other nodes answered 503, even for new windows.
- **Cause:** The ended cell had no majority, and the feed needed every cell to begin.
- **Fix:** An ended cell that cannot be confirmed is set aside, and what it missed is sent later.
- **Test:** `tests/api/test_recuts.py::test_the_feed_goes_on_without_an_ended_cell_and_owes_its_revisions`.
- **Script:** `feed-stops-when-first-node-is-down.py`
