# A `history` entry with a bad time dropped those after it

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Four sound entries behind one with the time 0 did not count.
- **Cause:** The error left the loop over the entries.
- **Fix:** It is noted for that entry alone.
- **Test:** `tests/gateway/test_payloads.py::test_a_bad_time_spoils_only_its_own_entry_and_is_named`.
- **Script:** `bad-history-entry-drops-the-rest.py`
