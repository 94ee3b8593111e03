# `apply` said that the plan was unchanged, and the nodes then changed it

- **Found by:** A model, in undoing a change that let a live test take its windows from any cell.
- **How it showed:** A recut's proposer was killed. A second `apply` was refused with "the plan is unchanged", and the survivors finished the recut 8 s later.
- **Cause:** Only an `apply` with nothing to change waited for an interrupted change to be decided.
- **Fix:** One that is about to refuse for want of a node waits too. It then fetches the change, or says which absent node may hold one.
- **Cost:** Such a refusal comes some seconds later.
- **Test:** `tests/admin/test_interrupted.py::test_a_change_that_is_refused_meanwhile_does_not_say_that_the_plan_is_unchanged`.
  `tests/node/test_recuts.py::test_a_registrar_that_dies_holding_a_fence_stops_nothing` has its old check again.
