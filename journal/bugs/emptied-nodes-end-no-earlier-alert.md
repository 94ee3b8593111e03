# Nodes that all began again on empty disks ended no earlier alert

- **Found by:** A model, by argument.
- **How it showed:** Receivers kept alerts open that no node knew of any more.
- **Cause:** Only a disk that `vicinal restore` had filled made the nodes send `restored`, and take over what Alertmanager
  had.
- **Fix:** A registrar whose wait only `apply` could end now counts as restored from a backup of nothing, and starts its
  senders again. Nodes that take themselves for a new site, or run in the operator's folder, still cannot know.
- **Cost:** None.
- **Test:** `tests/node/test_start_read.py::test_nodes_that_were_all_emptied_count_as_restored_so_that_receivers_are_told`,
  and `tests/node/test_notifier_restarts.py`.
