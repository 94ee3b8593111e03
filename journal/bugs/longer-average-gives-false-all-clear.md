# A longer `average_s` gave a false all-clear

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** The 10 s average was said to be back under 55.5 while it was 80.
- **Cause:** The new rule's verdict ended the alert, in the old rule's words.
- **Fix:** A verdict speaks for an alert only if its terms are the same or stricter. Otherwise the alert is withdrawn at
  once, with no numbers.
- **Test:**
  `tests/alerts/test_evaluator.py::test_a_rule_that_asks_something_else_withdraws_its_alert_at_once_in_its_old_terms`
- **Script:** `longer-average-gives-false-all-clear.py`
