# An old copy of the folder gave a restored node another edit of the same number

- **Found by:** A model tester, on the fixes for 0.3.1.
- **How it showed:** A one-node site was restored to before edit 2. A mute from an old copy became another edit 2.
  `apply` from the present folder then said "Nothing to change", while exact values lacked their calibration.
- **Cause:** `apply` compared only the configurations' numbers.
- **Fix:** It compares their digests, refuses a folder whose chain is not the nodes', and says how to make the lost
  changes again. The old copy itself is not stopped: neither it nor the node knows of the lost edit, and a gateway's
  word for an edit is not signed.
- **Test:** `test_a_folder_whose_edit_is_not_the_nodes_is_refused_until_it_is_taken_out`
- **Script:** `old-copy-forks-the-chain-after-a-restore.py`
- **Closed:** `apply` and `mute` refuse a folder that lacks a change which a gateway names, until `--accept-loss`. A lost
  change that no gateway knows, such as a mute, is still found only by its digest. See [the start read](../start-read.md) and
  `tests/node/test_start_read.py`.
