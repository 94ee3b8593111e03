# After a restore gave up a recut, SQL dropped that plan's results in silence

- **Found by:** A model tester.
- **How it showed:** Of 393 exact results, SQL then gave 72 as estimates or unknown, and called the archive complete. `status` named no folder.
- **Cause:** SQL found later cells only in the progress, which restored nodes write with their own list. And a replica looked for forks only in its own cell.
- **Fix:** Both list the store's cells. A replica uploads no span that has windows of an unknown cell's, and `status` names that folder. SQL gives those spans, unless the site's own
  have replaced them, or retention has passed them.
- **Then:** A model tester emptied the first store too, and SQL lacked those spans (`emptied-first-store-drops-a-lost-recuts-results.py`). Nodes now copy them back from the mirror.
- **And then:** A site that had replaced such a span under 0.4.0.dev1 could not archive its next revision, and `status` named a folder that SQL did not use. Replicas now pass over
  a replaced span, as SQL does. This was a model tester's lead, and was shown only in the test below.
- **See also:** [A recut that gets the lost one's number](remade-recut-doubles-rows-in-sql.md).
- **Cost:** One more listing for each upload and query. Until the operator moves those folders, `complete_until` stays before them, and `hours` lacks the hour of the lost recut.
  Nodes never delete a lost cell's objects.
- **Test:** `tests/archive/test_progress.py::test_sql_keeps_a_lost_recuts_span_until_the_operator_moves_its_folder`.
- **Script:** `lost-recut-drops-archived-results-from-sql.py`.
