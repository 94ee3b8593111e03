# An older sensor list undid another folder's edits

- **Found by:** A model, while it designed edits by several people.
- **How it showed:** `apply --sensors` from a second copy of the folder retired 100 new devices and undid 100 moves, with exit 0.
- **Cause:** [The merge of rules and settings](apply-from-older-folder-deletes-archived-windows.md) left out the lists, which `apply` takes whole.
- **Fix:** `admin/staleness.py` [refuses such a list](../stale-lists.md) of sensors, places or boundaries, and `vicinal sensors` writes the current one.
- **Cost:** A folder of 0.4.0.dev2 can be refused an edit that takes back one of its own. So can any folder that takes back most of another copy's batch, unless it edits a [new export](../stale-lists.md#the-export).
- **Test:** `tests/admin/test_staleness.py` and `test_two_folders.py`.
