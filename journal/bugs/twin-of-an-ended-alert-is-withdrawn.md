# The twin of an alert that had ended was withdrawn, and not merged

- **Found by:** Alert schedule 62081, on 120 s windows with builders that can lack any block.
- **How it showed:** Two past alerts had one opening, and neither named the other.
- **Cause:** An alert from a gap was matched only with one that was open, or that ended in the same block.
- **Fix:** It is first matched with an ended one that has its opening.
- **Cost:** None.
- **Test:** `tests/alerts/test_schedules.py::test_a_twin_from_a_gap_names_the_alert_with_its_opening_though_that_has_ended`.
