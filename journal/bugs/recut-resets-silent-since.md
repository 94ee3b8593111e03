# A recut reset "silent since"

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** A dead gateway seemed to have been silent only since the new plan began.
- **Cause:** Only the current cell was searched.
- **Fix:** The search goes on in the earlier cells that the node holds. If they are all on other nodes, the date is
  still the plan's.
- **Test:** `tests/client/test_survey.py::test_a_gateways_silence_is_dated_across_a_recut`.
- **Script:** `recut-resets-silent-since.py`
