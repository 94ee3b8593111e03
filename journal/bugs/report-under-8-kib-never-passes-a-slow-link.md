# A report just under 8 KiB never passed a slow link

- **Found by:** A model tester.
- **How it showed:** At 4.8 kbit/s it timed out for ever, though a larger one got through.
- **Cause:** Only a report of 8 KiB or more earned more time.
- **Fix:** Any late report does.
- **Cost:** None.
- **Test:** `tests/gateway/test_slow_link.py::test_the_largest_report_or_receipt_gets_through`.
- **Script:** `report-under-8-kib-never-passes-a-slow-link.py`.
