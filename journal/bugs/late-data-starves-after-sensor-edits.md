# Late data starved after many sensor edits

- **Found by:** A model tester.
- **How it showed:** After about ten edits, late reports were turned away without end.
- **Cause:** The route that a refusal began to work out had left a small cache by the time of the retry.
- **Fix:** A route that was sought for a report is kept for its retry.
- **Cost:** None.
- **Test:** `tests/node/test_routing_table.py::test_reports_under_many_past_lists_are_all_routed_at_their_second_try`.
- **Script:** `late-data-starves-after-sensor-edits.py`.
