# A hazard in late data is not told if the first replica then returns on an empty disk

- **Found by:** A model tester.
- **How it showed:** In `emptied-first-replica-never-tells-a-late-hazard.py`, which passed at 3e6476cb.
- **Cause:** With no `reviewed.json`, all old spans on the disk counted as reviewed.
- **Fix:** Blocks carry what has been reviewed, and any other span is reviewed again (24038b5e).
- **Test:** `tests/alerts/test_reviewed.py::test_a_hazard_in_late_data_that_no_builder_had_seen_is_told`.
