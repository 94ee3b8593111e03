# A hazard in late data is never told if a recut with a short delay follows it

- **Found by:** A model tester.
- **How it showed:** In `quick-recut-never-tells-a-late-hazard.py`, which passed at 3e6476cb.
- **Cause:** The new cell took the old one's spans for reviewed as they stood.
- **Fix:** Blocks carry what has been reviewed, and any other span is reviewed again (24038b5e).
- **Test:** `tests/alerts/test_reviewed.py::test_a_hazard_in_late_data_that_no_builder_had_seen_is_told`.
