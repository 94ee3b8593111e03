# A rule with a long average delayed every other rule's corrections

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** With an average of 8 hours, the smoke rule's correction came after 193 s.
- **Cause:** Every review first read the longest average's history from the disk, 180 windows at a time.
- **Fix:** Averages over 90 windows have a reviewer of their own, and recent windows are judged from memory. The long
  rule's own correction of an old spell still waits for that reading.
- **Test:** `tests/alerts/test_corrections.py::test_a_rule_with_a_long_average_holds_up_no_other_rules_correction`
- **Script:** `long-average-rule-delays-every-correction.py`
