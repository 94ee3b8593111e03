# The merge called another store durable

- **Found by:** A model tester.
- **How it showed:** One copy of the folder set `durable`, another changed `url`, and the nodes evicted to a store that
  nobody had vouched for. No release had this.
- **Cause:** The two were merged apart.
- **Fix:** They count as one setting.
- **Cost:** None.
- **Test:** `tests/admin/test_merging.py::test_edits_that_assume_different_stores_are_not_merged`.
- **Script:** `merge-makes-another-store-durable.py`.
