# A new cell could not inherit a model that 0.1.0 had saved

- **Found by:** A model tester, by restoring 0.1.0's backups after the upgrade's recut.
- **How it showed:** Three of four nodes logged a traceback, and the new cell learned afresh. No data was lost.
- **Cause:** `Publisher.restore` knew that format, and `Publisher.add` did not.
- **Fix:** Both call one decoder.
- **Test:** `tests/formats/test_samples.py::test_a_new_cell_can_add_whatever_checkpoint_it_could_restore`
