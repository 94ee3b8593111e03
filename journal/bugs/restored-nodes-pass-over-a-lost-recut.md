# Restored nodes passed over a lost recut's spans, and SQL then gave windows twice

- **Found by:** A model tester, on real nodes that were restored and then released by `apply` from a folder that lacked a recut.
- **How it showed:** Archived results read as unknown, and `status` called them lost, although the newest folder had the recut. Once that came, the warning stayed.
  On one replica's real files, SQL then gave a window twice if the old cell uploaded first, and otherwise lacked the last windows before the recut.
- **Cause:** [The wait for a change](restored-nodes-pass-over-the-archive.md) looked only in the cell's own folder, and only as far as its own `quiet_s` let spans be archived.
  And a cell that had gone on past its end uploaded those blocks too.
- **Fix:** `Lineage` awaits the cells of a recut that may yet come, whatever `quiet_s` is. A claim ends with its cell, and SQL leaves out a cell's spans that begin after its end.
- **Still open:** If the recut's own span had not been archived before the loss, and the old cell uploads it before the recut comes back, SQL gives the rest of that span twice. That is argued, and was not run.
- **Test:** `tests/archive/test_lost_changes.py`.
