# An upload that outgrew a cell stalled the clerk and the operator

- **Found by:** a model tester, on 2aa65bc0.
- **How it showed:** 3,000 new devices for a cell of 5,000 had no answer after 26 minutes, and all mutes waited or failed.
- **Cause:** Each row too many was found by a bisection of its own, under the lock of the folder.
- **Fix:** The last arrivals of every full cell are turned down together. The search for any other cause ends after 10 s, and the rows that it has not reached are refused with that reason.
- **Test:** `tests/admin/test_batches.py`
