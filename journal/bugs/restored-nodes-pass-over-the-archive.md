# Restored nodes passed over the archive, and `status` advised moving it

- **Found by:** A model tester.
- **How it showed:** Nodes were restored with bundles that lacked an edit. After `apply` they published archived windows as unknown, and `status` suggested moving the only copy out of the store.
- **Cause:** They looked at the archive before they had the edit, took it for one that was given up, and did not look again for up to an hour.
- **Fix:** Such windows are held until the configuration comes or is given up, and a new configuration brings a new look. See [the decision](../archive-progress.md#a-configuration-that-the-nodes-lack).
- **Cost:** While a configuration is awaited, no earlier window is filled in or revised.
- **Test:** `tests/archive/test_lost_changes.py`.
- **Script:** `restored-nodes-pass-over-the-archive-after-an-edit.py`.
