# A retired registrar that died could never be given up

- **Found by:** A model tester, on 0.4.0.dev1.
- **How it showed:** Each command said that there was nothing to change, and the move hung.
- **Cause:** `apply` took no lines of description for no change, and had none for a node that is given up. `rebuild` assumed
  that steps would follow.
- **Fix:** Giving a node up is a change. `rebuild` acts while any quorum counts on the node. `status` says when too few
  registrars run for a move.
- **Cost:** None.
- **Test:** `tests/admin/test_rebuild.py::test_a_retired_registrar_that_then_dies_can_still_be_given_up`
- **Script:** `retired-node-that-dies-can-never-be-given-up.py`
