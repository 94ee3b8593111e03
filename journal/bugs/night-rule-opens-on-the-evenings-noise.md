# A night's rule opens an alert on the evening's noise

- **Found by:** A model tester.
- **How it showed:** In `night-rule-opens-on-the-evenings-noise.py`, which passed at 3e6476cb.
- **Cause:** The average kept windows from outside the rule's hours.
- **Fix:** A rule does not open on what came before its hours (8961c8ad).
- **Test:** `tests/heat/test_days.py::test_a_rule_with_hours_opens_neither_on_what_came_before_them_nor_on_part_of_an_average`.
