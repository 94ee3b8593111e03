# SQL went back to an estimate when the newest manifest was lost

- **Found by:** A model tester.
- **How it showed:** "Exact, version 2" became "partial, version 1", with exit code 0.
- **Cause:** The progress named the spans, but not their generations.
- **Fix:** It has each current generation's number, and SQL takes no lower one, from either store. A replica merges its view
  with the stored one, so that one which lags lowers nothing.
- **Cost:** Edition 2 of `progress/`, from level 3. It grows by about five bytes a
  span.
- **Test:** `tests/archive/test_progress.py::test_a_lost_manifest_never_brings_back_the_generation_before`.
- **Script:** `sql-falls-back-to-superseded-generation.py`.
