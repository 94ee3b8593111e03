# A change of rules lost the corrections of earlier windows

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** A hidden spell of 200 µg/m³ was never told.
- **Cause:** Reviews knew only the present rules.
- **Fix:** A review that meets other rules in its windows judges by those too.
- **Test:** `tests/alerts/test_corrections.py::test_a_spell_is_corrected_by_the_rule_that_it_was_judged_by`
- **Script:** `rule-change-loses-correction.py`
