# A new alert was sent under a key that had been delivered

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Two nodes that had missed a whole alert told the next under its key.
- **Cause:** A key had the id, which counts endings, and had its window only for a while after a gap.
- **Fix:** The id no longer recurs: see `alert-id-recurs.md`.
- **Test:** `tests/alerts/test_delivery.py::test_an_alert_from_a_node_that_missed_a_whole_earlier_one_is_no_repeat`
- **Script:** `new-alert-reuses-delivered-key.py`
