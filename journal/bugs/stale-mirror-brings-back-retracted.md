# A stale mirror brings retracted results back

- **Found by:** A model tester.
- **How it showed:** Windows were retracted, or loaded, while the mirror was down. With the first store then down, SQL gave
  the earlier state and exited 0.
- **Cause:** only revisions wait for the mirror.
- **Fix:** SQL heeds the retractions in the site's folder, whatever the store has been told. Nodes also mark them on a
  mirror that answers alone, for readers with an older folder. A span of a time that the mirror may call complete waits for
  both stores, as revisions do. Failing whenever the first store is down was not chosen, since that is when the mirror is
  needed.
- **Cost:** While the mirror is down, loaded history stays out of SQL. A folder from before a retraction can still get its
  results from a mirror that missed it, until a node has reached that mirror.
- **Test:** `test_a_load_waits_for_a_mirror_that_calls_its_time_complete` and the next in `tests/archive/test_keeping.py`,
  and `tests/archive/test_progress.py::test_sql_heeds_a_retraction_that_its_store_has_missed`.
- **Script:** `stale-mirror-brings-back-retracted.py`.
