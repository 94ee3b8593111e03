# The heirs of a one-node site's history published its windows again

- **Found by:** A model tester, on the first form of [that handover](one-node-history-cannot-be-handed-over.md), which
  was not released.
- **How it showed:** With the first node away, its two heirs answered without 17 published windows, and then published
  them with other values under version 1.
- **Cause:** A replica is trusted with the windows that closed since its boot, as it cannot have voted on them. The
  heirs had booted before the recut, and two of them were a majority. A single heir was trusted too soon in the same
  way, but needed a peer that also lacked the window.
- **Fix:** In a cell whose replicas have changed, none is trusted with any window until it has caught up from both
  peers.
- **Test:**
  `tests/replication/test_recovery.py::test_heirs_that_have_long_been_running_publish_nothing_before_they_have_caught_up`.
- **Script:** `heirs-publish-a-lone-nodes-windows-again.py`
