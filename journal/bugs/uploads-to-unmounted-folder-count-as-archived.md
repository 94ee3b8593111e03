# Uploads under a bare mount point counted as archived

- **Found by:** A model tester.
- **How it showed:** With the share back, it had 8 of 60 spans, and SQL failed. `status` was healthy throughout.
- **Cause:** Any empty folder was claimed, and an uploaded span was never looked up again.
- **Fix:** A node notes the folders that it has seen mounted, and counts one as down if it is empty and on its own disk.
  When the date of `site.json` changes, it forgets what it uploaded.
- **Cost:** None. A new node whose share was never mounted still writes to the mount point, evicts nothing, and uploads
  again later.
- **Test:** `test_nothing_is_written_under_a_bare_mount_point` and
  `test_what_was_uploaded_to_a_stand_in_is_uploaded_again` in `tests/archive/test_keeping.py`.
- **Script:** `uploads-to-unmounted-folder-count-as-archived.py`.
