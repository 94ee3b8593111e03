# On three nodes, `apply --lost` failed in the case that it is for

- **Found by:** A model tester, on 0.4.0.dev1.
- **How it showed:** With one node dead and another restarted, it exited 2 each time.
- **Cause:** A restarted registrar votes only once it has heard all three.
- **Fix:** If the vote fails and the lost nodes have taken the quorum, the operator decides the edit, with the code of
  `rebuild`.
- **Cost:** Every other node must then answer.
- **Test:** `tests/node/test_start_read.py::test_a_dead_one_of_three_registrars_is_given_up_after_another_has_restarted`
- **Script:** `apply-lost-fails-on-three-nodes.py`
