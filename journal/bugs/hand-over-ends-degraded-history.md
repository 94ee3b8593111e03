# After a handover, one node down and another restarted refused all old history

- **Found by:** A model tester, on 0.3.1.
- **How it showed:** Every read of history that touched the old cell got 503, in place of the exact rows.
- **Cause:** [An earlier fix](heirs-publish-a-lone-nodes-windows-again.md) trusted a restarted replica of such a cell
  with no window at all, so the cell had no floor.
- **Fix:** It is trusted from the cell's end, where there is nothing to vote on.
- **Test:**
  `tests/replication/test_recovery.py::test_a_restarted_replica_of_a_handed_over_cell_is_trusted_from_its_end_while_a_third_is_down`
- **Script:** `hand-over-ends-degraded-history.py`
