# HTTP answered 202 for readings that it dropped

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Packs of a two-day backlog got 202 and were never published. So did readings that were too old,
  early or out of range.
- **Cause:** The answer was made from the parse alone.
- **Fix:** A full queue gets 429 and a failing disk 503. The answer waits up to 2 s for the filing and names what did
  not count. Of what still waits then it checks the times and ranges, so only a conflict deep in a backlog is left to
  the notices.
- **Test:** `tests/gateway/test_inputs.py::test_http_says_202_only_for_readings_that_are_kept_and_count`.
- **Script:** `http-answers-202-for-dropped-readings.py`
- **Closed:** A second value for a stamp of an exact window now gets 422 too, and the result is
  [revised](../revising-exact-results.md) to partial. See `tests/gateway/test_revision.py`.
