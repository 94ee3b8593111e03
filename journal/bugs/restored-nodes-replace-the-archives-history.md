# Restored nodes replaced the archive's exact results with estimates

- **Found by:** Two model testers.
- **How it showed:** After a restore of all nodes, SQL lost 80 of 176 exact results, and their objects were deleted. History
  that had been loaded since the backup was no longer listed.
- **Cause:** Nodes never read what the archive had beyond their disks, so they filled those windows in as missed.
  Generations were ordered by the sum of their serials, which means nothing between two histories.
- **Fix:** Every archived block is committed, so a replica takes it as it would a peer's, at each boot and after a rebuild,
  and proposes nothing for an archivable window until it has looked. A generation is written only if each block has absorbed
  every report of the block that it replaces. If the nodes published less while the store was out of sight, the archive's
  block becomes the next revision. If each side has more, or the archived blocks name a change that was written off, both
  are kept, and `status` names the folder. Waiting for the store at every boot was not chosen, since a store that is down
  would then hold up late data after any restart. Keeping the chain in the archive would let written-off blocks be read too,
  but is a new feature.
- **Cost:** After a start, late data for archived hours waits for one look at the store. On a restored or empty disk, or in
  a rebuilt cell, it waits until the store answers, unless a peer kept its disk. An upload of a revised span reads its
  blocks once more.
- **Test:** `tests/archive/test_take_up.py`. The archive's test in `tests/node/test_rebuild.py` expected a revision that
  only the archive had to be lost, and now expects it back.
- **Script:** `restored-nodes-erase-the-archives-newer-history.py`, `restore-hides-archived-history.py`.
