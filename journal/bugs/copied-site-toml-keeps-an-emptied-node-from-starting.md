# A copied `site.toml` kept an emptied node from starting

- **Found by:** A model tester.
- **How it showed:** A node was retired, and the new `site.toml` was copied into another's old bundle. After losing its disk, that one exited with "site.toml lacks node n1".
- **Cause:** A node of the first plan could be left out of the file only if the chain showed it gone, and the bundle's chain was too old to.
- **Fix:** On a bundle, a node that the file lacks has the address that the plan gives. The operator's own folder is still refused.
- **Cost:** None.
- **Test:** `tests/node/test_without_cells.py::test_an_old_bundle_opens_on_an_empty_disk_with_settings_that_lack_a_retired_node`.
- **Script:** `copied-site-toml-keeps-an-emptied-node-from-starting.py`.
