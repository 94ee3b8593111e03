# An eased threshold was told untruly

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** A district at 80 was said to have been over 100, for five minutes.
- **Cause:** The open alert took the new terms' words, and was withdrawn only once they cleared.
- **Fix:** It is withdrawn at once, in Alertmanager too.
- **Test:**
  `tests/alerts/test_evaluator.py::test_a_rule_that_asks_something_else_withdraws_its_alert_at_once_in_its_old_terms`
- **Script:** `eased-threshold-is-told-untruly.py`
