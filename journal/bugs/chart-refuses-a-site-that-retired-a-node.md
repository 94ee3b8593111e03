# The chart refused a site that had retired a node

- **Found by:** A model tester, by reading.
- **How it showed:** It needed nodes n1, n2, ... with the same ports. A revoked one got a pod that could not start, and an
  added one another link port.
- **Cause:** Pods were counted from `site.toml`.
- **Fix:** They run from the first node with credentials to the last. An added node takes the link port that the others
  share.
- **Cost:** A retired node between others keeps an idle pod.
- **Test:** `tests/deploy/test_chart.py::test_it_follows_a_site_that_adds_and_retires_nodes`.
