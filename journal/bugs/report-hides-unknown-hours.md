# A report's page hid unknown hours

- **Found by:** A model tester.
- **How it showed:** A district with 241 unknown hours showed "100.0%", and a mean with no range.
- **Cause:** An hour can be measured and unknown at once. Only the CSV files had `hours_unknown`.
- **Fix:** The page gives the unknown hours, and says where a range is unknown.
- **Cost:** None.
- **Test:** `tests/web/test_report.py`.
