# An unfilled gap just before a recut holds up all-clears

- **Found by:** A model, as the cost of [an earlier fix](../last-exceptions.md).
- **How it shows:** A cell misses a window in its last 30 s, and never fills it in. Its successor ends no alert for up to 30 windows. Warnings and alerts go on.
- **Cause:** The new cell cannot tell a window that was never decided from one that it has yet to get, and which may have told an alert or an ending.
- **Attempts:** Each ran on seeds 8000 to 8059 of `tests/alerts/test_schedules.py`, with disks, and builders that ask a majority.
  - Going on as after any gap. In 8016 a listed alert vanished, and in 8029 an ended one was open again.
  - Going on only past the windows that the old cell's own blocks name as gaps. The alert of 8016 still vanished.

  Both seeds pass with the wait. A late all-clear is better than a wrong record, so it stays.
- **Left to try:** A majority of the old cell could confirm that it lacks the window. But such a majority also fills it in, which already ends the wait.
- **Expected failure:** `tests/alerts/test_recut_gaps.py`.
