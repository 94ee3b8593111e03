# A mute gave up a change that only the archive showed

- **Found by:** A model tester, on restored nodes and an older folder.
- **How it showed:** The mute took the lost change's number, so the API never got back the results that were built under it.
- **Cause:** Mutes were let past `refuse_archived_change`. A node also forgot what it had seen whenever it had to look at the store again.
- **Fix:** A mute is refused like any other change, and a node keeps its word until it has a newer configuration.
- **Cost:** After such a restore, a mute needs the newest folder, or `apply --accept-loss` first.
- **Test:** `tests/archive/test_lost_changes.py`.
