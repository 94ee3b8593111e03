# A recut lost the messages that a webhook had yet to accept

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** An alert that ended before the nodes were replaced was never told.
- **Cause:** The old nodes stopped speaking for the district, and the new ones read records only from their own disks.
- **Fix:** A node fetches them from the old cell's replicas, and asks those what they have delivered. A new node also
  learns from the running ones how far back they owe the webhook, and keeps that on its disk (`tests/alerts/test_returns.py`).
- **Test:** `tests/alerts/test_worker.py::test_a_node_fetches_the_past_alerts_of_a_cell_that_it_never_held`
- **Script:** `recut-loses-undelivered-alert.py`
