# A restored or replaced node forgot the site's first settings

- **Found by:** A model tester, on 0.3.0.
- **How it showed:** The first `apply` narrowed a range, and n1 was replaced. An older backlog, sound under its own
  range, was acknowledged and never published. If that `apply` scheduled a rule, the new node raised its alerts at once.
- **Cause:** The settings before the first `apply` lived only in each node's own `site/settings`. A node without that
  file took the first signed settings for them.
- **Fix:** The first `apply` records them in its configuration (plan format 4), and every node takes that. On an older
  site the next `apply` does, from the nodes that still know them. Backups keep the file too.
- **Tried and failed:** A second model tester broke the first fix twice. Nodes that were being added, on edited files,
  outvoted a site's only node (`added-nodes-outvote-the-first-settings.py`), so now only those that held cells vote. And a
  running worker kept its guess until a restart (`recorded-first-settings-wait-for-a-restart.py`).
  Leaving out votes for the folder's guess let [one odd node win](one-odd-node-sets-the-first-settings.md).
- **Test:** `test_a_replaced_node_knows_the_settings_that_held_before_the_first_apply`,
  `test_a_restored_node_has_the_settings_that_it_first_started_with`
- **Script:** `restored-node-drops-acknowledged-readings.py`, `restored-node-applies-scheduled-rules-at-once.py`
