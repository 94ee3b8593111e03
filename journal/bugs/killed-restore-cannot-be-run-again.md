# A killed `restore` could not be run again

- **Found by:** A model tester.
- **How it showed:** The second run was refused, as the folder was "not an empty folder". A killed `backup` left a hidden
  copy for good.
- **Cause:** A draft folder was removed only by the process that made it.
- **Fix:** A process locks its draft, and the next run for that folder removes any draft that nobody has locked.
- **Cost:** None.
- **Test:**
  `tests/storage/test_backed_up_site.py::test_a_restore_that_was_killed_can_be_run_again_but_not_one_that_still_runs`.
