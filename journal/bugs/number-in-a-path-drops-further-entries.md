# A number in a path dropped the array's other readings with a 202

- **Found by:** A model tester.
- **Cause:** The other places of an array that is read by place were taken for other quantities, or lay outside what was searched.
- **Fix:** The same field in another entry is named as a loss, if `values` picks the entry, or if the entry has a time and no label.
- **Not changed:** Entries with no time that a field's path picks from look like a row of probes, and are passed over.
- **Test:** `tests/gateway/test_declared.py::test_further_readings_in_an_array_that_a_path_picks_from_are_a_loss`.
