# Renewed keys of the archive were never read

- **Found by:** Two model testers.
- **How it showed:** After the store's secret was changed and `archive.keys` renewed, evicted reads got 503 until a
  restart.
- **Cause:** The S3 client was made once for each process.
- **Fix:** It is made again whenever the file's contents differ.
- **Cost:** One read of a small file for each request to the store.
- **Test:** `tests/archive/test_stores.py::test_keys_are_taken_up_as_they_come_and_are_renewed`.
- **Script:** `renewed-archive-keys-are-never-read.py`, `renewed-archive-keys-never-reach-reads.py`.
