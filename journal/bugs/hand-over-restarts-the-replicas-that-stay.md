# If the heir dies just after a handover, the cell's history cannot be read

- **Found by:** A model tester, on 0.3.2.
- **How it showed:** The heir was killed as `apply --hand-over` returned. The other two replicas had never been restarted,
  yet the cell's history had no rows, old windows got 503 and late data waited, until the heir was back. Killed 10 s
  later, it did no harm.
- **Cause:** `HeldCell.take_up` boots a replica again when its peers change. After a boot it is trusted with no window of
  such a cell until it has caught up from both peers, and the heir is one of them.
- **Fix:** From level 2 a hand-over is a move, and the replicas that stay run on. At level 1 they still boot, but stay trusted if they had caught up and
  the store has repaired nothing, as after a retraction's restart. The heir, of whatever release, still catches up from both.
  `level.pml` lets each node do either, and so covers mixed releases.
- **Cost:** None. A replica with a note of earlier damage, or a disk that is nearly full, still waits for the heir.
- **Test:** `tests/replication/test_reassignment.py`
- **Script:** `hand-over-hides-history.py`
