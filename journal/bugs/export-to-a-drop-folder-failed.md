# Writing to a drop folder failed once outputs were synced

- **Found by:** a model tester, in a check of the fix that syncs what commands write. No release had it.
- **How it showed:** `vicinal sensors --out` exited 2 with "Permission denied" for a folder that may be written but not listed. `export` syncs in the same way.
- **Cause:** Syncing a file's name opens its folder for reading.
- **Fix:** If that is not allowed, all file systems are synced, which may be slow on a busy machine.
- **Test:** `tests/gateway/test_power_cuts.py`
