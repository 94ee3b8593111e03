# A retraction with one node down hid all history

- **Found by:** A model tester, on 0.4.0.dev1.
- **How it showed:** Windows that it did not name got 503, and the spare could not catch up.
- **Cause:** A node runs itself again to retract, and that counted as a crash.
- **Fix:** The process tells its next image which cells it had caught up with, since the disk never leaves its sight.
- **Cost:** None.
- **Test:** `tests/node/test_healing.py::test_a_retraction_beside_a_dead_node_leaves_the_rest_of_the_history_readable`
- **Script:** `retraction-with-one-node-down-hides-all-history.py`
- **Afterwards:** A model tester found that the first version crashed a node which ran itself again for another reason, to take
  up its peers' first rules. A live test in `tests/node/test_edits.py` shows that too.
