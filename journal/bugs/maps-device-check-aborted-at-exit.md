# The map's check of devices sometimes failed as its process ended

- **Found by:** a model tester, in one of four repeats of the browser tests on busy cores.
- **How it showed:** "The last check failed", and "terminate called without an active exception" in the node's log.
- **Cause:** Not proved. The message is that of [an Arrow thread during the interpreter's shutdown](validated-export-aborted-at-exit.md).
  Filtering by an expression was suspected, but 376 small processes that did so all exited cleanly.
- **Fix:** The child flushes its table and ends without that shutdown.
- **Test:** `tests/web/test_device_checks.py` makes the shutdown abort. The race itself was seen only once.
- **Left:** `vicinal devices` runs the same code, and may still abort after it has written its file.
