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
- **Test:** `tests/replication/test_reassignment.py`, for the move
- **Script:** `hand-over-hides-history.py`
