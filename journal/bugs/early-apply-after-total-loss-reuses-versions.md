# An early `apply` after the loss of all disks made the site use its versions again

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** `apply` released the first node. The other two took it for one that had kept its disk, and no floor was
  raised.
- **Cause:** Only the node that the operator released noted the loss, and a floor needs all three claims.
- **Fix:** A node that was emptied tells its peers that all of them have run before. See [the case with a
  spare](emptied-cell-beside-a-spare-reuses-versions.md).
- **Test:** `tests/node/test_start_read.py::test_emptied_nodes_learn_it_from_the_one_that_apply_released_before_they_started`.
- **Script:** `early-apply-after-total-loss-reuses-versions.py`
