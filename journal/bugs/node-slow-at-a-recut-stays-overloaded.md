# A node that was slow at a recut was called slow for ever

- **Found by:** A model tester.
- **How it showed:** `status` said that a disk was slow, and took 0.00 s to sync.
- **Cause:** An ended cell takes no new samples, and the node's vitals took the worst of all cells.
- **Fix:** Only cells that publish count.
- **Cost:** None.
- **Test:** `tests/node/test_diagnosis.py::test_an_ended_cells_last_samples_do_not_make_its_node_slow`.
