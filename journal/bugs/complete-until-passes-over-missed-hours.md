# `complete_until` passed over the hours of a shutdown

- **Found by:** A model tester.
- **How it showed:** Seven hours after a stop, SQL was "complete up to 15:00" with 370 of a sensor's 2,524 windows.
- **Cause:** Only spans in which the replica had a block were waited for.
- **Fix:** Every window that backfill has yet to fill is waited for too.
- **Cost:** None.
- **Test:** `tests/archive/test_progress.py::test_windows_that_were_missed_in_a_shutdown_are_waited_for`.
- **Script:** `complete-until-passes-over-missed-hours.py`.
