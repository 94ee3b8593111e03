# `restore` did not name a lost timeline

- **Found by:** A model tester.
- **How it showed:** With `timeline`, `site/settings` or the newest change gone from a backup, it reported nothing.
- **Cause:** The manifest listed only the cells' files.
- **Fix:** It lists those files too, with their checksums.
- **Cost:** Format 4 of the manifest, from level 3.
- **Test:** `tests/storage/test_backed_up_site.py::test_a_restore_names_a_lost_or_damaged_record`.
