# HTTP refused bodies that 0.2.0 had taken

- **Found by:** A model tester, on unreleased 0.3.0.
- **How it showed:** Raw deflate, and plain bodies whose `Content-Encoding` was empty or `UTF-8`, got 400.
- **Cause:** The gateway had begun to inflate bodies itself, and took any encoding for gzip or zlib.
- **Fix:** Only those are inflated, and deflate may lack its header.
- **Test:** `tests/gateway/test_inputs.py::test_http_takes_a_body_under_the_encodings_that_senders_name`.
- **Script:** `odd-content-encoding-is-refused.py`
