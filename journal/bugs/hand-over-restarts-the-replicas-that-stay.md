# If the heir dies just after a handover, the cell's history cannot be read (open at level 1)

- **Found by:** A model tester, on 0.3.2.
- **How it showed:** The heir was killed as `apply --hand-over` returned. The other two replicas had never been restarted,
  yet the cell's history had no rows, old windows got 503 and late data waited, until the heir was back. Killed 10 s
  later, it did no harm.
- **Cause:** `HeldCell.take_up` boots a replica again when its peers change. After a boot it is trusted with no window of
  such a cell until it has caught up from both peers, and the heir is one of them.
- **Fix:** **Open.** `level.pml` finds no violation if a replica that had caught up stays trusted (2 ballots, any number
  of restarts, 2.8 million states). That was not built. The boot also opens the store again, which may repair damage and
  so forget votes, and the model has no such step. A fix must keep the store open, or know that nothing was repaired.
- **Since then:** From level 2 a hand-over is a move, and the replicas that stay run on. Level 1 keeps the fault.
- **Tried on paper at level 1:** Letting them run on there too. A move is safe since its heir waits to find it on both other replicas and the registrars. At level 1 the heir
  may be of 0.3.3, which does not wait, and no simulation mixes releases to show that safe. A mistake would fork history, to spare a wait that ends with the heir's return,
  on a site whose upgrade is unfinished.
- **Test:** `tests/replication/test_reassignment.py`, with an expected failure at level 1
- **Script:** `hand-over-hides-history.py`
