# History reads gave 500 after a handover

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** A node that had once borrowed from the retired node answered 500 to history, rolling values and the
  feed until it restarted.
- **Cause:** It remembered that node as its first choice, and looked for it among replicas that no longer had it.
- **Fix:** A choice that is not a replica is ignored.
- **Test:** `tests/api/test_borrowing.py::test_a_replica_that_has_handed_over_is_no_longer_the_first_choice`.
- **Script:** `reads-crash-after-hand-over.py`, `hand-over-makes-history-reads-500.py`
