# Restored nodes passed over a lost recut's spans, and SQL then gave windows twice

- **Found by:** A model tester, on real nodes that were restored and then released by `apply` from a folder that lacked a recut.
- **How it showed:** Archived results read as unknown, and `status` called them lost, although the newest folder had the recut. Once that came, the warning stayed.
  On one replica's real files, SQL then gave a window twice if the old cell uploaded first, and otherwise lacked the last windows before the recut.
- **Cause:** [The wait for a change](restored-nodes-pass-over-the-archive.md) looked only in the cell's own folder, and only as far as its own `quiet_s` let spans be archived.
  And a cell that had gone on past its end uploaded those blocks too.
- **Fix:** `Lineage` awaits the cells of a recut that may yet come, whatever `quiet_s` is. A claim ends with its cell, and SQL leaves out a cell's spans that begin after its end.
- **Second fix:** If the old cell uploaded the recut's own span before the recut came back, SQL still gave the rest of that span twice: 1,056 rows on real nodes. The generation that ends with
  the cell has the lower number, and a running node made none. It now does, and SQL prefers it. Until then SQL cuts off the other's windows.
- **Third fix:** A span that was evicted meanwhile is not uploaded again, so its hour had no row. SQL now makes that hour's tallies anew from the windows before the recut, and such a span keeps
  its windows past `window_days`. If they had expired before the recut came, the half hour that holds it is a gap in the hour. Bringing the span back to the nodes was not chosen:
  the row would be missing until then, and for ever once the old cell has no nodes.
- **Test:** `tests/archive/test_lost_changes.py`.
