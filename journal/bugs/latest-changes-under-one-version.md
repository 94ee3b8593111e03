# An open alert's `latest` changed under one version

- **Found by:** A model that [compared the manual's pages](../checks/contradictions.md).
- **How it showed:** One version of an alert had a mean of 36, and a window later of 37. Its words and `clearing` changed too, so a reader
  that takes only higher versions kept the old ones.
- **Cause:** A checkpoint kept the version of an alert whose steps had not changed, but the record also shows the newest verdict.
- **Fix:** An open alert's version is always that of its window, and the code that kept it is gone. Builders decide this, so old and new nodes agree during an upgrade.
- **Cost:** A higher version no longer hints at a new step. The manual never promised that.
- **Test:** `tests/alerts/test_api.py::test_one_version_of_an_open_alert_has_one_value_with_its_latest_verdict_and_its_words`.
  A test in `test_forks.py` had pinned the old rule, and now pins the new one.
