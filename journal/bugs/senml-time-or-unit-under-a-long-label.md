# SenML ignored `time` and `unit`

- **Found by:** A model tester, as a lead.
- **How it showed:** Such a record got 202, and was exact by its arrival and unconverted.
- **Cause:** The standard says to ignore unknown labels.
- **Fix:** A record is refused if such a label has its only time or unit, and that differs from what would be assumed.
- **Cost:** None.
- **Test:** The last in `tests/gateway/test_statements.py`.
