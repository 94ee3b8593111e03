# A rollout that waited on `/readyz` erased history

- **Found by:** A model tester, on 0.3.3.
- **How it showed:** Each node in turn came back on an empty disk, and the next was stopped once `/readyz` succeeded. 71% of
  the acknowledged history was gone.
- **Cause:** The probe confirmed only the newest window, which a blank node has within seconds.
- **Fix:** It fails while any replica started blank, its peers had published before that, and it has not caught up.
  In return it leaves out a cell whose other replicas are all unheard, as long as the node can read some cell.
- **Rejected:** Requiring `caught_up`. Every restart clears that, so with one node down a restart would make a sound node
  unready for good. Requiring only "not blank" would do the same to a new cell's replicas after a recut.
- **What is left:** A plain copy of an old disk passes for a sound one.
- **Test:** `tests/api/test_ready.py`
- **Script:** `readyz-lets-a-rolling-reimage-erase-history.py`
