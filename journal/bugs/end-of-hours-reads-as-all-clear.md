# When a rule's hours end, `/v1/alerts` says `clear: true` in the middle of the hazard

- **Found by:** A model tester.
- **How it showed:** In `end-of-hours-reads-as-all-clear.py`, which passed at 3e6476cb.
- **Cause:** Every series outside its hours was marked clear, whatever its value.
- **Fix:** Every all-clear rests on one test of sound readings (8961c8ad).
- **Test:** `tests/alerts/test_api.py::test_the_list_and_the_feed_say_clear_by_one_test_once_a_rules_hours_have_ended`.
