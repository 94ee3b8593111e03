# `restored` ended an alert whose own all-clear was still to come

- **Found by:** `vicinal chaos`, seed 4702, once its [excuse for restores](../checks/eased-checks.md) had been narrowed.
- **How it showed:** An alert was told just after a restore of all nodes. `restored` left it out, so the receiver ended it 22 s before its `cleared`.
- **Cause:** The alert had ended on the nodes, but its all-clear was held back. `restored` listed only what was open on the nodes.
- **Fix:** It also lists each alert that the webhook was told of and has no ending for.
- **Cost:** None.
- **Test:** `tests/alerts/test_returns.py::test_a_restored_message_ends_no_alert_whose_own_ending_is_still_to_come`.
