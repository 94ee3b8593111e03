# A signed edit that nodes could not use stopped a site for good

- **Found by:** A model, with a script that signs what `apply` refuses.
- **How it showed:** After an edit with a gain of zero, nothing was published, and `apply`, `--recut` and `mute` all failed.
- **Cause:** Nodes checked who had signed a configuration, and read its parts only on first use.
- **Fix:** `site/soundness.py` decodes every part in memory, and lays out each cell that it changes. A node does so before it proposes, votes for or stores one, and the
  operator's commands before they offer or impose one. A damaged file is now mended only from a copy with the same digest.
- **Cost:** With a million sensors in 16 cells, in one run on busy cores: 0.08 s for a patch, 1.0 s for a whole list and 1.4 s for a recut. The command, the proposer and a voter each spend that in turn.
- **Still open:** A chain that already has such an edit is not mended, and a node does not check the chain of its own bundle or backup.
- **Test:** `tests/site/test_soundness.py`.
