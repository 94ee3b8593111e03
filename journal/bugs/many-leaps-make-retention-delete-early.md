# Many leaps made retention delete early

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** After 22 leaps of a day, history that was a minute old was deleted.
- **Cause:** Past 16 stretches the timeline joined the nearest two, and their gap then counted as time that was run.
- **Fix:** A stretch records the gaps that were joined into it, however short, and retention leaves them out.
- **Test:** `tests/replication/test_clock.py::test_many_leaps_do_not_count_as_time_that_was_run`.
- **Script:** `many-leaps-make-retention-delete-early.py`
