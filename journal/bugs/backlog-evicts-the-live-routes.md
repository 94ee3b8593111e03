# A backlog under many sensor lists held up live reports

- **Found by:** A model tester, on unreleased 0.3.0.
- **How it showed:** A backlog spanned five lists. Live reports got `retry` until the node had read the present list
  again, which took 0.17 s for 40,000 sensors.
- **Cause:** A node kept the routes of the four lists that it had last looked up, whichever they were.
- **Fix:** It keeps the present list and any that are scheduled, and three past ones besides.
- **Test:** `tests/gateway/test_terms.py::test_a_backlog_under_many_lists_leaves_live_reports_their_routes`.
