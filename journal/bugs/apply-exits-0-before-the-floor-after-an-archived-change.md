# `apply` exited 0 without the floor's edit, if the archive had shown a lost change

- **Found by:** A model tester, after 0.4.0.dev3.
- **How it showed:** `apply` sent the lost edit, and ended. The nodes raised their floor seconds later, and the folder lacked it.
- **Cause:** While a node looked at the archive again, it still said that it awaited the change, so `apply` did not wait for the
  floor.
- **Fix:** During that look the node says that it does not know yet.
- **Test:**
  `tests/archive/test_lost_changes.py::test_a_change_that_has_been_sent_is_not_said_to_be_awaited_while_the_node_looks_again`.
- **Script:** `apply-exits-0-before-the-floor-after-an-archived-change.py`
