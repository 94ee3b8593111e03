# A reading dated before 1970 vanished

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** An uplink of the year 1 got 202, and left no result or notice.
- **Cause:** The parser let the time through, and no list of sensors covers a negative window.
- **Fix:** The parsers refuse it by name.
- **Test:** `tests/gateway/test_payloads.py::test_a_bad_time_spoils_only_its_own_entry_and_is_named`.
- **Script:** `reading-dated-before-1970-vanishes.py`
