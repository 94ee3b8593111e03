# One delayed write of the progress took SQL back to a superseded generation

- **Found by:** A model tester.
- **How it showed:** Exact version 2 became unknown version 1 when a paused node's write arrived.
- **Cause:** [The fix for lost manifests](sql-falls-back-to-a-superseded-generation.md) made SQL prefer the generation that
  the progress names, since a retracted one can have a higher number.
- **Fix:** That number is only a floor. SQL takes the highest generation that is not marked `retracted`. It also lists each
  cell's folders, and takes the spans that such a write has left out.
- **Cost:** A listing of each cell's spans for each query.
- **Test:** `tests/archive/test_progress.py::test_a_write_of_the_progress_that_was_held_up_takes_no_version_back`.
- **Script:** `delayed-progress-write-takes-sql-back.py`.
