# No edit or mute could be made until an added node had started

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** After `--add-node n4 --retire-node n1`, with n2 and n3 running throughout, `mute add` failed.
- **Cause:** A registrar votes only once it has heard all the others since its start, and the recut had made n4 one.
- **Fix:** A node that has heard all the registrars of an attempt, and holds no accepted value, knows that the attempt
  was undecided at its start. So it has cast no vote in a later one, and need not hear that one's registrars. If it
  restarts, it must again.
- **Attempts that failed:** In `recut.pml`, hearing all the old registrars is not enough if one holds the recut (rule
  151), and neither is hearing only some (152).
- **Test:**
  `tests/replication/test_reconfiguration.py::test_an_edit_waits_for_a_new_registrar_only_if_another_has_restarted_since_the_recut`.
- **Script:** `mute-fails-until-added-node-has-started.py`
