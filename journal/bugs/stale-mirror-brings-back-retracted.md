# A stale mirror brings retracted results back

- **Found by:** A model tester.
- **How it showed:** Windows were retracted, or loaded, while the mirror was down. With the first store then down, SQL gave
  the earlier state and exited 0.
- **Cause:** only revisions wait for the mirror.
- **Fix:** SQL heeds the retractions in the site's folder, whatever the store has been told. Nodes also mark them on a
  mirror that answers alone, for readers with an older folder. A span of a time that the mirror may call complete waits for
  both stores, as revisions do. Failing whenever the first store is down was not chosen, since that is when the mirror is
  needed.
- **Second fix:** A folder from before the retraction, such as a node's bundle, still got its results until a node had reached the mirror.
  Once `sql` turns to the mirror, it now asks every node for its retractions.
- **Third fix:** The first store can miss a retraction too, if the nodes cannot reach it and the reader can. So `sql` now always asks the nodes, and no longer tracks which store it read.
- **What is left:** With such a folder, a store that missed the retraction and no node in reach, all that `sql` can read is byte for byte what it would be with no retraction. It must answer then, since it is
  promised to need no node. Making the retraction wait for the mirror would leave a site with a wrong clock stopped for as long as a second store is down.
- **Cost:** While the mirror is down, loaded history stays out of SQL. Counting the windows of one span on MinIO took 1.20 s in place of 1.02 s, and 3.12 s with a hung node (medians of five
  alternate runs, on two cores that the site shared).
- **Test:** `test_a_load_waits_for_a_mirror_that_calls_its_time_complete` and the next in `tests/archive/test_keeping.py`,
  and `tests/archive/test_progress.py::test_sql_heeds_a_retraction_that_its_store_has_missed` and
  `test_sql_heeds_a_retraction_that_only_the_nodes_know_and_needs_no_node`. What is left is the expected failure
  `test_a_mirror_that_answers_alone_is_told_of_a_retraction` in the first file.
- **Script:** `stale-mirror-brings-back-retracted.py`.
