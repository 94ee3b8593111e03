# A repeated row that retires one kind was refused

- **Found by:** a model tester, on 2aa65bc0.
- **How it showed:** The second run exited 1. So did that for a whole device after a recut.
- **Cause:** Only whole ids that were retired since the last recut were remembered.
- **Fix:** The last 16 sensor lists are searched too. An id or a kind that none of them had is still refused, as a likely typing mistake.
- **Test:** `tests/admin/test_batches.py`
