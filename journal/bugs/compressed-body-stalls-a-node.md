# Small gzip bodies with no token stalled a node's readers

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Eight bodies of under 1 MiB, each answered 401, held a read for 17 s.
- **Cause:** aiohttp inflated each body while it drained it.
- **Fix:** The read port inflates nothing. No documented request is compressed.
- **Test:** `tests/api/test_connections.py::test_a_compressed_body_is_never_inflated`.
- **Script:** `compressed-body-without-token-stalls-reads.py`
