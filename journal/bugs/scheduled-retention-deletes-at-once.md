# A retention scheduled for tomorrow deleted history at once

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** `apply --in-seconds 86400` with `retention_days = 2` deleted two days within a minute.
- **Cause:** Replicas took the newest configuration's settings, due or not.
- **Fix:** The retention and the lateness are the longest among the configuration in force and those to come. So a
  change keeps less only from its date.
- **Test:** `tests/node/test_retention.py::test_whole_spans_go_from_the_date_of_a_shorter_retention`.
- **Script:** `scheduled-retention-deletes-at-once.py`
