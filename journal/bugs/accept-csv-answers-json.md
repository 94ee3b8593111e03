# `Accept: text/csv` was ignored for one district or sensor

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** JSON came.
- **Cause:** The fast path did not look at the header.
- **Fix:** It leaves such a request to the full server.
- **Test:** `tests/api/test_manual.py::test_the_accept_header_works_for_one_district_or_sensor`.
- **Script:** `accept-csv-answers-json.py`
