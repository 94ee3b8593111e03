# The client could not page 200 long ids

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** It failed on a header line of over 64 KiB. Behind nginx, 200 short ids gave 502.
- **Cause:** The `Link` header repeats every id.
- **Fix:** A reader can ask for only the next page's bounds, and the client does.
- **Test:** `tests/api/test_manual.py::test_the_client_pages_the_most_ids_of_the_greatest_length`.
- **Script:** `client-cannot-page-long-ids.py`
