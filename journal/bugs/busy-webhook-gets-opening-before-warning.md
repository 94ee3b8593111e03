# A busy webhook got an opening before its warning

- **Found by:** A model tester, on the unreleased 0.3.0.
- **How it showed:** The receiver's last word on an open alert was a warning.
- **Cause:** A second node left the warning to its busy peer, and then sent the opening alone.
- **Fix:** No message falls to a node before an earlier one of its rule and district does.
- **Test:**
  `tests/alerts/test_delivery.py::test_a_replica_that_leaves_a_warning_to_a_busy_peer_does_not_send_its_opening_first`
- **Script:** `busy-webhook-gets-opening-before-warning.py`
