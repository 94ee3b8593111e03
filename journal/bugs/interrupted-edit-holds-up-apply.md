# After an interrupted edit, `apply` failed while any registrar was away

- **Found by:** A model, as what [an earlier fix](chaos-seed-12705.md) had left.
- **How it showed:** The proposer died in an edit. Each `apply` then said that it might hold a change, although the other two could vote.
- **Cause:** Nobody proposed "no change", since neither survivor had accepted anything.
- **Fix:** At level 3 `apply` proposes that, and takes back its folder's note of the edit. It still fails if a survivor has restarted, since that one may have
  [forgotten the vote](../checks/one-down-one-restarted.md) that chose the edit.
- **Second fix:** A model tester saw `apply` exit 0 with "Nothing to change", and the edit then be made (`apply-says-nothing-to-change-and-the-edit-is-then-made.py`). Its proposer
  answered the operator, but was still waiting for its peers. An offered edit is now called off whoever answers. Below level 3 that is not possible.
- **Cost:** None. The note has one more field, which earlier releases pass over.
- **Test:** `tests/admin/test_interrupted.py::test_an_edit_that_an_absent_registrar_may_hold_is_called_off_unless_another_has_restarted`.
