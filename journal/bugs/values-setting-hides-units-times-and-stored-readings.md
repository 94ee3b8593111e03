# With `values` set, units, times and stored readings were ignored

- **Found by:** A model tester.
- **How it showed:** Under the manual's own `values = "data"`, 50 °F was an exact 50 °C, and stored readings got 202 and were
  lost. No release had it.
- **Cause:** The fix for misread JSON left out the history's path, which was the whole of `values` in a message with no
  history.
- **Fix:** It is left out only if there is a history.
- **Cost:** None.
- **Test:** `tests/gateway/test_statements.py::test_values_in_an_object_of_their_own_are_read_just_as_at_the_top`.
