# A node with a stale time served the plan before a recut

- **Found by:** A model tester, on 0.3.0.
- **How it showed:** After a pause of its machine, or a boot with slow clocks, a node gave the old plan's last window as
  the newest.
- **Cause:** A plan that was still to begin by the node's time counted as empty, with no confirmation.
- **Fix:** A cell of the plan before must also confirm that its last window is still to come. That costs each read one
  more confirmation while a recut is scheduled.
- **Test:** `tests/api/test_recuts.py::test_a_stale_time_does_not_hide_a_plan_that_has_published`.
- **Script:** `slow-boot-clocks-serve-the-plan-before-a-recut.py`, `paused-machine-serves-the-plan-before-a-recut.py`
