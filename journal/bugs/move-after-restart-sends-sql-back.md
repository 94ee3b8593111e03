# Moving the archive soon after a restart sent SQL back

- **Found by:** A model tester.
- **How it showed:** `status` was healthy, and 42 of 108 results went from exact back to their estimates.
- **Cause:** The new store counted as whole once it had every quiet span, and a restart or more late data ends a span's quiet. `status` waited only for evicted spans.
- **Fix:** If the progress is a former store's, every span that the copy lacks is uploaded at once, and SQL and `status` wait for that.
- **Cost:** A span that is still being revised is uploaded once more. For a week after a move, a starting node is unhealthy until it has looked at the store, as one with evicted history already was.
- **Test:** `tests/archive/test_keeping.py::test_nor_if_the_span_is_no_longer_quiet_and_status_waits_for_it`.
- **Script:** `move-after-restart-sends-sql-back.py`.
