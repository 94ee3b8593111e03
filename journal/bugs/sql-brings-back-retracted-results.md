# SQL brought back results that the operator had retracted

- **Found by:** A model tester.
- **How it showed:** Once the site had published one window of a retracted span again, SQL gave all the span's misdated
  results. The tester's script was lost, so this was reproduced from its description.
- **Cause:** A span was listed with whatever generation the store had, and the highest was taken.
- **Fix:** A generation with a retracted block is void. Its span waits until it is written again. It gets a file `retracted`, which SQL heeds
  whatever the progress says, and is deleted once it has a successor. Deleting it at once was tried, and failed a query that had just begun.
- **Cost:** The sound windows of a span at either end of a retraction are out of SQL until it is uploaded again, and
  `complete_until` says so.
- **Test:** `tests/archive/test_progress.py::test_retracted_results_stay_out_of_sql_when_their_time_comes`.
