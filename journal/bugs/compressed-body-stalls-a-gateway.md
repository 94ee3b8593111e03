# A small gzip body with no token stalled a gateway

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Four bodies of under 1 MiB made a post take 7 s.
- **Cause:** The server inflated a refused body while it drained it.
- **Fix:** A body is inflated only after its token is checked, and only up to 256 KiB.
- **Test:** `tests/gateway/test_inputs.py::test_http_inflates_a_body_only_with_the_token_and_up_to_the_limit`.
- **Script:** `compressed-body-without-token-stalls-reads.py`
