# Means that were withheld over an unheard edit landed in the wrong window

- **Found by:** A model tester.
- **How it showed:** A cut-off gateway missed an edit from `mean_start` to `mean_end`, and rebooted twice. Every mean was
  exact one period late.
- **Cause:** Only reports of a trusted clock were mended. Withheld ones were copied to their old places once they were
  released.
- **Fix:** `Filing.refile` dates each reading by the present terms from its sender's stamp, and checks its range.
- **Cost:** None.
- **Test:** `tests/gateway/test_edits.py::test_readings_that_were_withheld_over_an_unheard_edit_go_by_it`.
