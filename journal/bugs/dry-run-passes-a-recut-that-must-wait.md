# `apply --dry-run` passed a recut that `apply` refuses

- **Found by:** A model tester, on 0.3.1.
- **How it showed:** With a plan still to begin, the dry run of another recut exited 0.
- **Cause:** That check was made only when the change was dated, and once more for handovers.
- **Fix:** Both are one check, which is also made when the change is described.
- **Test:** `test_a_dry_run_refuses_a_recut_that_must_wait_for_the_last`
