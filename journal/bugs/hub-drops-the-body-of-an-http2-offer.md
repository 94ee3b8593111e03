# A hub dropped the body of a post that offered HTTP/2

- **Found by:** A model tester.
- **How it showed:** Posts from Java's HttpClient and `curl --http2` got 422.
- **Cause:** The HTTP parser skips the body of a request with `Upgrade`.
- **Fix:** A new parser gets the same request without that header.
- **Test:** `tests/hub/test_server.py`: `test_a_post_that_offers_http_2…`.
