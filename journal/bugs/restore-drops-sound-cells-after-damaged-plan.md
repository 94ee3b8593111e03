# A damaged plan made `restore` leave out later cells, unnamed

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** With one flipped bit in plan 2 and an older bundle, the history of its cell was neither restored
  nor named.
- **Cause:** It restored only the cells of the plans that it could read.
- **Fix:** Cells of a plan that it lacks are restored too, and the plan is named as lost.
- **Test:** `test_a_cell_whose_plan_the_backup_has_lost_is_restored_and_named`.
- **Script:** `restore-drops-sound-cells-after-damaged-plan.py`
