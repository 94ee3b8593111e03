# An old copy of the site's folder revived revoked tokens

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** `credentials add` in a copy that lacked a revocation readmitted that reader on every node, and shut
  out a gateway that had been rotated since.
- **Cause:** The list with the latest stamp won whole, and the `credentials` commands did not fetch the nodes' list
  first.
- **Fix:** Format 3 of the credentials also lists those that have ended, and lists merge instead of replacing each
  other. That holds even if the copy was edited while no node answered. The commands also fetch first, so that `revoke`
  ends a token that the copy had not heard of. What a list of format 2 had dropped is recorded nowhere, so its
  credentials follow the newest such list that any copy descends from.
- **Tried and failed:** On paper: fetching first, alone, leaves the hole open whenever no node answers. Refusing a list
  that does not descend from the one in force leaves a node that was given the fork stuck with it.
- **Test:** `tests/site/test_grants.py`, and
  `test_an_old_copy_of_the_folder_neither_revives_a_token_nor_misses_a_new_one`.
- **Script:** `old-copy-of-site-folder-revives-revoked-token.py`
