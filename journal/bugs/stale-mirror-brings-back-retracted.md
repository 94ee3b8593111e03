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
- **What is left:** With such a folder, the first store down and no node in reach, all that `sql` can read is byte for byte what it would be with no retraction. It must answer then, since it is
  promised to need no node. Making the retraction wait for the mirror would leave a site with a wrong clock stopped for as long as a second store is down.
- **Cost:** While the mirror is down, loaded history stays out of SQL. A query on the mirror waits a few seconds for nodes that hang.
- **Test:** `test_a_load_waits_for_a_mirror_that_calls_its_time_complete` and the next in `tests/archive/test_keeping.py`,
  and `tests/archive/test_progress.py::test_sql_heeds_a_retraction_that_its_store_has_missed` and
  `test_sql_on_a_mirror_heeds_a_retraction_that_only_the_nodes_know_and_needs_no_node`.
- **Script:** `stale-mirror-brings-back-retracted.py`.
