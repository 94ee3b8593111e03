# Edits in a row kept a hazard in late data untold

- **Found by:** A model tester.
- **How it showed:** With a sensor added every 20 s, no correction came in 140 s.
- **Cause:** Each edit starts a new evaluator, whose reviews began their 30 s wait anew.
- **Fix:** It takes over the earlier one's reviews, with their times, their findings and the one under way. It starts afresh only if the rules' reach has changed.
- **Cost:** None.
- **Test:** `tests/alerts/test_reviewed.py::test_edits_in_a_row_do_not_put_off_a_correction`.
- **Script:** `edits-hold-back-a-late-hazard.py`.
