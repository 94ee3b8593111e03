# Three emptied replicas beside a spare used their versions again

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** Windows that readers had seen at versions 1 and 2 came back at version 1.
- **Cause:** The spare made the three sound. They then had no note of a loss and no earlier window, so the cell passed for new.
- **Fix:** A disk keeps the time at which it learned that it was emptied, and every cell that began before then claims a floor.
  Each node also keeps the names of peers that it has heard sound, and tells them, so a node on its first bundle learns that it is
  not new. Guessing from how long the peer had run was rejected: it would raise floors in any slow first start.
- **Cost:** A new file, `provenance`, in the data folder. If all three replicas of a new cell first start after it began, its
  earlier windows get a floor that they did not need.
- **Test:** `tests/node/test_start_read.py::test_emptied_nodes_remember_it_though_others_make_them_sound`.
- **Script:** `emptied-cell-beside-a-spare-reuses-versions.py`
