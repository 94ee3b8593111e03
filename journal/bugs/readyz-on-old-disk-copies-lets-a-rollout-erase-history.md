# A rollout onto old copies of the disks erased history

- **Found by:** A model tester, on 0.4.0.dev1.
- **How it showed:** Of 2,400 acknowledged windows, 1,552 were left.
- **Cause:** `/readyz` failed only on a disk that was known to be empty or restored.
- **Fix:** It fails after any start until the node has caught up, unless that waits for a node which is down. The chart asks
  `/readyz?rollout=true`, which fails then too.
- **Cost:** A node that was long away gets no readers from a load balancer until it has caught up. A rollout halts while a
  peer is down.
- **Test:** `tests/api/test_ready.py::test_a_disk_that_may_be_old_holds_up_a_rollout_until_it_has_caught_up`
- **Script:** `readyz-on-old-disk-copies-lets-a-rollout-erase-history.py`
