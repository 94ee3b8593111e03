# One death as a planned move began stopped the cell

- **Found by:** A model tester, on 0.4.0.dev1.
- **How it showed:** Four of five nodes ran, two with the whole cell, and it published nothing until a rebuild.
- **Cause:** The leaver dropped its seat at once, but the heir waited for both survivors, and for a write quorum of
  registrars.
- **Fix:** A planned move is announced one step ahead. The heir opens the cell once the leaver and one survivor have the
  move. A leaver that starts under an announcement first hears two of the other three, so its lost disk cannot hide the move.
  Counting the leaver with no announcement was argued and dropped: with three registrars the write quorum is all, and doing
  without it forks the cell in Spin (rule 241).
- **Cost:** One more entry in the chain, and two or three seconds, for each planned move. Plans of level 3 have format 7.
  Level 2 keeps the fault. A move from an heir that is itself still copying is not announced.
- **Test:** `tests/replication/test_death_in_a_move.py`, and rules 241 and 242 of `moves.pml`
- **The simulation, read again:** It kills each node at each of six steps, on three to six nodes. But it took the nodes' word that they had caught up, and looked at their disks only after the
  dead one was back. Now all three replicas must hold every window and acknowledged report before that, and the operator gives only a command that `status` names. Six nodes without a spare were added.
  Besides the tests' seed, seeds 1 to 5 passed all 750 cases of four to six nodes.
- **Script:** `one-death-as-a-move-begins-stops-the-cell.py`
