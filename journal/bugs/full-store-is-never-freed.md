# A full store was never freed

- **Found by:** A model tester.
- **How it showed:** A lower `window_days` deleted nothing.
- **Cause:** Each deletion came after a write: the progress, the manifest of the hours, or the S3 client's marker for a
  folder. A failed write also made reads fail for a second.
- **Fix:** None of those is needed first any more. The whole manifest stands in for that of the hours until the windows
  have made room.
- **Cost:** On a full store, SQL can fail between a deletion and the next write.
- **Test:** `tests/archive/test_keeping.py::test_a_full_store_is_freed_by_a_shorter_period`.
