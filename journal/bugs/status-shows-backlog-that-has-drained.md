# `status` showed a backlog for two minutes after it had drained

- **Found by:** A model tester, on 0.3.0.
- **How it showed:** A gateway drained its backlog to another node than the one that last heard of it.
- **Cause:** A node forgot a gateway with no backlog, so the other node's older entry was the only one.
- **Fix:** A node that saw the backlog notes its end once, and `status` takes the newest entry.
- **Test:** `test_a_drained_backlog_is_noted_once`
- **Script:** `status-shows-backlog-that-has-drained.py`
