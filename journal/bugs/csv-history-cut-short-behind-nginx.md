# Behind nginx, CSV history that broke off looked whole

- **Found by:** A model tester, on 0.2.0, and another on 0.3.1 with TLS.
- **How it showed:** 791 of 120,000 rows came with status 200 and a clean end. With TLS to the node, 26,883 of 160,000
  did.
- **Cause:** Over HTTP/1.0 an answer of no known length ends with a close, and so did a failure.
- **Fix:** Every answer has a length or chunks. For HTTP/1.0 the pages are gathered first, up to 64 MiB.
- **Tried and failed:** 0.3.0 had the socket reset in place of closing. nginx takes a reset under TLS for a clean end.
  Sending chunks anyway would break true HTTP/1.0 readers, and gathering on disk would let readers fill it.
- **Cost:** Over HTTP/1.0, a longer CSV is refused, and the first byte waits for the last page.
- **Test:** The three tests of CSV in `tests/client/test_whole_answers.py`. They replace the test of the reset.
- **Closed:** That refusal is intended, and a passing test asserts it. The expected failure that asked for any length,
  `test_csv_of_any_length_comes_whole_without_chunks`, is deleted.
- **Script:** `csv-history-cut-short-behind-nginx.py`, `csv-history-cut-short-behind-nginx-with-tls.py`
