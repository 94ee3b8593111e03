# After an upgrade, `window_days` could not be taken out

- **Found by:** A model tester.
- **How it showed:** `apply --sensors` called the edit outdated, exited 0, and the windows were then deleted. No release
  had this.
- **Cause:** The new merge guessed, in a folder with no note, that a value which the chain once had was an old one.
- **Fix:** With no note it takes a longer period, and refuses whatever else is in doubt. Any command writes the note while
  the files agree with the chain.
- **Cost:** One refusal, if the first edit after an upgrade returns to an earlier value.
- **Test:**
  `tests/admin/test_merging.py::test_a_folder_from_an_earlier_release_keeps_more_at_once_and_guesses_nothing_else`.
- **Script:** `first-apply-after-upgrade-keeps-removed-window-days.py`.
