# `apply --changes` could not turn a mean into a sample

- **Found by:** a model tester, on 2aa65bc0.
- **How it showed:** The row was answered `unchanged`.
- **Cause:** A file's columns of traits counted only if a cell left the defaults, or was `-` or `member`.
- **Fix:** `sample` counts too.
- **Test:** `tests/admin/test_batches.py`
