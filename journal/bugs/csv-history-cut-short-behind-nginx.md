# Behind nginx, CSV history that broke off looked whole

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** 791 of 120,000 rows came with status 200 and a clean end.
- **Cause:** Over HTTP/1.0 an answer of no known length ends with a close, and so did a failure.
- **Fix:** One page has a length. While several are sent the socket is set to reset when closed, which the kernel also
  does if the process dies.
- **Test:**
  `tests/client/test_whole_answers.py::test_csv_that_breaks_off_resets_a_connection_whose_close_would_end_it_well`.
- **Script:** `csv-history-cut-short-behind-nginx.py`
