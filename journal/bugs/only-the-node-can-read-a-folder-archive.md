# Only the node's user could read an archive in a shared folder

- **Found by:** A model, by reading.
- **How it showed:** It was not run under systemd.
- **Cause:** The node's unit has `UMask=0077`. Its `ProtectHome` also hid a folder under `/home`.
- **Fix:** Objects get the permissions of the store's folder. The unit hides only `/root` and `/run/user`.
- **Cost:** The node can see those home folders that its user may.
- **Test:** `tests/archive/test_stores.py::test_whoever_may_read_a_shared_folder_may_read_its_objects`.
- **Script:** None.
