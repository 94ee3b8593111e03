# A client that half-closed TLS got no answer

- **Found by:** A model, while it built the read port of 0.2.0.
- **How it showed:** A reader that closed its sending side after its request was hung up on.
- **Cause:** The end of the request's stream was taken for the reader leaving.
- **Fix:** The connection stays until its answers are sent. That came with the read port's own handling of connections.
- **Test:** `tests/api/test_connections.py::test_a_tls_reader_that_half_closes_gets_every_answer`.
