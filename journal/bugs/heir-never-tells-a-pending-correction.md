# An heir that takes over a cell's lead never tells a correction that was pending

- **Found by:** A model tester.
- **How it showed:** In `heir-never-tells-a-pending-correction.py`, which passed at 3e6476cb.
- **Cause:** The heir took the spans that it had copied for reviewed.
- **Fix:** Blocks carry what has been reviewed, and any other span is reviewed again (24038b5e).
- **Test:** `tests/alerts/test_reviewed.py::test_an_heir_tells_the_correction_that_was_pending_when_it_took_the_lead`.
