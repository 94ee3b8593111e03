# A recut to new nodes during a leap stopped the site

- **Found by:** A model tester, on the fix of [recuts in a leap](recut-in-a-leap-holds-up-changes.md).
- **How it showed:** After the correction the new nodes kept the leapt time for ten minutes. A first node that had been
  alone never retracted, and nothing was published.
- **Cause:** Timelines travelled only in a cell's heartbeats, and a node with none made no retraction unless it was the
  whole site.
- **Fix:** A node that has no window takes the site's timeline from any peer. A cell's only replica makes its own
  retractions.
- **Test:** `tests/replication/test_clock.py::test_a_node_inherits_a_leap_and_never_a_future`,
  and `test_the_first_node_of_a_site_that_has_moved_in_a_leap_corrects_its_own_cell` in `tests/node/test_timekeeper.py`.
- **Script:** `recut-to-new-nodes-in-a-leap-stops-the-site.py`
- **Closed:** The second test went with the rule. A step and its retraction reach every node by the chain. See [the
  rule](../running-nodes-keep-their-time.md).
