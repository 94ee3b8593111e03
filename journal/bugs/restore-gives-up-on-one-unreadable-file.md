# One unreadable or missing file made `restore` save nothing

- **Found by:** Two model testers.
- **How it showed:** One history file that gave EIO, or a missing manifest, ended it with exit 2 and no file restored.
- **Cause:** It expected only missing history files and bad checksums.
- **Fix:** Files are copied in pieces, with zeros for what cannot be read, and then mended like any damaged file. A
  folder of cells with no manifest is restored by its listing, unless it is a node's own data folder.
- **Test:** `test_one_file_that_cannot_be_read_costs_a_restore_only_that_file`.
- **Script:** `restore-gives-up-on-one-unreadable-file.py`, `restore-mishandles-a-missing-file.py`
