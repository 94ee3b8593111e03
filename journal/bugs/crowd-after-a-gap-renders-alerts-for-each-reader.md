# A crowd that read a block after a gap had the alerts rendered for each reader

- **Found by:** A model tester, on real nodes with 300 districts and four rules.
- **How it showed:** None of 100 or 200 readers of the same `/v1/alerts` had an answer in 12 s, in four crowds. The reader process grew to about 1 GB, and other reads waited or got 503. 0.4.0.dev3 stalled too, but answered some.
- **Cause:** If the newest block is no checkpoint, a read looks back before it keeps its head. Readers that came meanwhile each made their own, and so their own edition. [With no limit](large-reads-shut-alerts-out.md), all those answers were made side by side, and none ended early.
- **Fix:** After the look back, a reader takes the head that another has kept, if it is the same.
- **Left:** Each of those readers still looks back. The first crowd on a node that had served none took 8.7 s, and 10 of 100 got 503.
- **Test:** `tests/alerts/test_crowds.py::test_a_crowd_that_reads_a_block_after_a_gap_shares_one_edition`.
