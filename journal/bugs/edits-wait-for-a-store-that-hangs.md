# Edits waited 15 s for a store that hung

- **Found by:** A model tester, on real nodes whose store took connections and never answered.
- **How it showed:** Three of four edits took 14 to 17 s: two on a new site, and one after a single node's disk was emptied.
- **Regression of:** 501dc0d8, by which `apply` waits for nodes on lost disks to look at the archive.
- **Cause:** It waited for any such node until the store counted as failed, even beside peers with sound disks, and even after a change had been made since.
- **Fix:** A majority of a cell's replicas speaks for it, and a node reports no doubt once a change is newer than its loss. Those edits now take under 1 s, but for the first.
- **Still open:** A new site cannot be told from one that lost all its disks, so its first edit waits if it comes before the store counts as failed.
- **Test:** `tests/archive/test_lost_changes.py`.
