# After a stall over an edit, nodes listed different outages

- **Found by:** A model tester, on 0.4.0.dev1.
- **How it showed:** A node that had restarted listed an outage of 42 s, and the others none.
- **Cause:** Missed windows were filled in by the earlier list's publisher, which knew of no later block, and so wrote records. Readers also
  kept for good what they had found while those windows were missing.
- **Fix:** That publisher is told the cell's newest block. A page is cached only if every window that was tried had a block.
  At first this stalled a test of reports, whose copied blocks all have one record: the cache had hidden 1,000 reads of the same page.
  A walk now fails as soon as a page does not lead further back.
- **Cost:** A page before a gap that is never filled is looked for again at each read, in a number of steps that grows with the logarithm of
  the gap.
- **Test:** `tests/outages/test_routes.py::test_a_window_that_is_filled_in_under_an_earlier_list_has_no_record`, and the test before it
- **Script:** `nodes-disagree-on-outages-after-a-stall-over-an-edit.py`
