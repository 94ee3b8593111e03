# One damaged timeline made all nodes delete history early

- **Found by:** A model tester, on 0.4.0.dev1.
- **How it showed:** A site that had been shut down for five days lost its history to `retention_days = 2`, minutes after one
  node's restart.
- **Cause:** A damaged file was taken for that of a release which kept none, so all the time that history spans counted as
  run. Peers merged that.
- **Fix:** That is done only if the file is absent and no peer has a record of the time. `status` names the damage.
- **Cost:** A lone node with a damaged file keeps its history for longer.
- **Test:** `tests/node/test_timekeeper.py::test_a_shutdown_counts_as_run_only_on_a_site_that_never_kept_a_timeline`
- **Script:** `one-damaged-timeline-deletes-history-early.py`
