# An older copy of the folder undid newer settings

- **Found by:** A model tester.
- **How it showed:** `apply --sensors` fetched an edit, undid it, and exited 0. The old `window_days` then deleted 360
  windows, and a rule's open alert ended.
- **Cause:** `apply` took the folder's files for the operator's wish, whatever their age.
- **Fix:** `admin/merging.py` makes a three-way merge of each rule, kind and setting. The base is a note of what the files
  said at the folder's last `apply`. It is written before the proposal, and counts only if that change was made. Files'
  times were rejected as a guide, since copying resets them.
- **Cost:** Where both copies changed one setting, `apply` refuses until given `--overrule`. So does a bare `apply` of an
  earlier value from a folder that has no note yet.
- **Test:** `tests/admin/test_merging.py`.
- **Script:** `apply-from-older-folder-deletes-archived-windows.py`.
