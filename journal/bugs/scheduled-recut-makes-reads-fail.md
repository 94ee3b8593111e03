# A recut that was only scheduled made the newest reads fail

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** With one node down and the new one not yet started, reads, the feed and `/v1/alerts` all gave 503.
- **Cause:** Reads ask the newest plan first, so as not to depend on a clock, and that had no majority.
- **Fix:** A cell whose first close is over 3 s after the agreed time counts as empty without being asked. With no
  agreed time it is still asked.
- **Test:** `tests/api/test_recuts.py::test_a_plan_that_is_only_scheduled_needs_no_majority`.
- **Script:** `scheduled-recut-makes-reads-fail.py`
