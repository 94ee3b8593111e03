# Open: an alert's id can recur

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** If the only two nodes that are up have both missed a whole alert, the next has its id. It is told
  under new keys. When the third node returns, it is raised again under another id.
- **Cause:** An id counts its track's endings, so that replicas which open an alert in different windows agree on it.
- **Fix:** None. An id that names a window would differ between such replicas, and each stall would then page several
  times.
- **Test:** `tests/alerts/test_forks.py::test_a_builder_that_missed_a_whole_alert_does_not_use_its_id_again`, which is
  expected to fail
- **Script:** `new-alert-reuses-delivered-key.py` shows it, and passes
