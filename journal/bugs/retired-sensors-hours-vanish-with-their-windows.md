# A retired sensor's hours and days vanished with its windows

- **Found by:** A model, on real nodes. It came with [the expiry of ended cells' last spans](recut-span-outlives-window-days.md), so no release had it.
- **How it showed:** A sensor or district had left by a recut, and `window_days` had passed. Its history by the hour was 200 and empty, though SQL had the hours, and so did a request that also named a present id.
- **Cause:** A history ends at the newest window that any of its cells can show. Those cells could show none, which was taken for nothing published.
- **Fix:** An ended cell that shows no window ends at the last one that it has a serial for. Rolling values use the same function.
- **Cost:** Two more questions to the replicas, for such ids only.
- **Test:** `tests/archive/test_changes.py::test_reads_go_on_once_an_ended_cells_newest_window_has_expired`.
