# `restore` said nothing of a configuration's missing file

- **Found by:** A model tester, on 0.3.0.
- **How it showed:** A backup lacked an edit's `.plan` or `.city` file. Only damaged ones were named.
- **Cause:** It checked the files that it found.
- **Fix:** Each configuration's parts and its predecessor must be there too. The loss of the very last edit still leaves
  no trace in the backup; peers or `apply` send it again.
- **Test:** `test_a_restore_names_a_configurations_missing_file`
- **Closed:** A restored node no longer acts on its backup's word: it needs a sound peer or `apply`. See [the start
  read](../start-read.md).
