# The weights in `Accept` were ignored

- **Found by:** A model tester, on 0.3.0.
- **How it showed:** `Accept: application/json, text/csv;q=0.1` and `text/csv;q=0` got CSV.
- **Cause:** The header was searched for a substring.
- **Fix:** The format with the highest weight is chosen, and one that is named goes before a wildcard.
- **Test:** `tests/api/test_manual.py::test_the_accept_header_is_read_with_its_weights`.
