# A warning came after its opening

- **Found by:** A model tester, on 0.3.0.
- **How it showed:** After a gap of 12 s, a webhook got `opened`, and then `warned` under the same id.
- **Cause:** The window that warned was decided after the one that opened, and its step was then owed.
- **Fix:** A warning is not sent once its opening has been accepted. The alert's record still has it.
- **Test:** `tests/alerts/test_delivery.py::test_a_warning_that_is_decided_after_its_opening_was_told_is_not_sent`
- **Script:** `warning-arrives-after-its-opening.py`
