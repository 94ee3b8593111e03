# A survivor's death during a move's copy could never be healed

- **Found by:** A model tester, on 0.4.0.dev1.
- **How it showed:** History got 503 for good, and `apply --lost` exited 0 and did nothing.
- **Cause:** The heir's catch-up needed the dead node, whose replacement waited for that catch-up.
- **Fix:** If neither the leaver nor the heir has restarted, the seat has forgotten nothing, and the heir needs no second
  peer. Otherwise `status` names `apply --lost`, which now ends the wait, or `rebuild` if under two whole copies are left. A
  second move beside the first was designed and not built, since the history would still wait. The simulation also found that
  a retired node could not be added again until it had left; it now keeps its seats.
- **Cost:** One message, at level 3. History is unreadable from the death until the copy ends.
- **Test:** `tests/replication/test_death_in_a_move.py`, and rules 243 and 244 of `moves.pml`
- **Script:** `death-during-a-move-can-never-be-healed.py`
