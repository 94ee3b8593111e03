# A cell that was cut off while a recut was decided stopped publishing

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** `apply` said that the change was not made, and the second cell gave 503 until the cut ended.
- **Cause:** Only the registrars could tell a fenced node the outcome.
- **Fix:** `apply` passes the outcome on to every node that it reaches, and does so again whenever it is run.
- **Test:** `tests/admin/test_apply.py` covers the passing on.
- **Script:** `cut-off-cell-stays-fenced.py`
