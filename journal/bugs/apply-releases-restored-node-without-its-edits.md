# `apply` let a restored node publish without the edits that it had lost

- **Found by:** A model tester, on 0.3.0.
- **How it showed:** A one-node site was restored from a backup that was older than an edit. `apply` said "Nothing to
  change", and exact values lacked their calibration from then on.
- **Cause:** `apply` passed on only what some node had, and released the node unless a recut was missing.
- **Fix:** It sends every configuration of the folder first, since the folder holds only decided ones, and fails if no
  node takes them.
  `--dry-run` says so too.
- **Test:** `test_it_sends_the_edits_that_every_node_has_lost`
- **Script:** `apply-releases-restored-node-without-its-edits.py`
