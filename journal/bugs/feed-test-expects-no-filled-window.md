# A test of the feed failed when an older window was announced first

- **Found by:** The full test suite, in one run of two on the same source.
- **How it showed:** Once the third node was back, the first change after the cursor was for a window 13 s older.
- **Cause:** That window closed as the nodes started. It was most likely filled in after the third node's return, which
  the feed must announce. The test assumed that a live window would come first.
- **Fix:** The test passes over older windows. The feed must still go on to a newer one, without repeating the cursor's own.
  A second reader, also a model, found it as strict. In 44 runs the feed never repeated that window.
- **Test:** `tests/node/test_reads.py::test_with_one_node_down_and_another_restarted_the_feed_and_final_rows_are_served`
