# A cell that had no worker yet could not wait for its peer

- **Found by:** A model tester, on 0.3.0.
- **How it showed:** Once, as an `AttributeError` on a node that had booted a day fast. Its peers published on time.
- **Cause:** By its own clock the cell had ended, so it had no worker, and the scheduler asked whether that was busy.
- **Fix:** A worker that is not running is not busy.
- **Test:** `tests/node/test_workers.py::test_a_cell_that_has_no_worker_yet_is_not_busy`.
