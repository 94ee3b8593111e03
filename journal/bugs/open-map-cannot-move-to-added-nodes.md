# An open map could not move to a node that was added later

- **Found by:** A model tester, on 0.3.0.
- **How it showed:** A site grew from one node to three, and the first died. The page stayed grey while the others published.
- **Cause:** The page's `connect-src` listed the nodes that there were when it loaded.
- **Fix:** `connect-src` names only the nodes' scheme, since a later node may have any host and port. Every other directive
  stays, so only the map's own scripts run. A script that did run could always send data away by navigating.
- **Not chosen:** Reloading for a new list needs the node that served the page, which may be the one that was replaced.
  Loading it from another node loses the reader's token, so an unattended screen would stop at the sign-in.
- **Test:** `tests/web/test_page.py::test_it_moves_to_a_node_that_was_added_after_the_one_that_served_it_had_gone`.
- **Script:** `open-map-cannot-move-to-added-nodes.py`
