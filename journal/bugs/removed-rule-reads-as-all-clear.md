# A removed rule read as an all-clear

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** `/v1/alerts?rule=haze` said `clear: true` at 200 µg/m³.
- **Cause:** With no verdict, nothing was undecided.
- **Fix:** If no verdict matches the query, every district that it asks about is undecided.
- **Test:** `tests/alerts/test_api.py::test_a_rule_that_has_gone_or_eased_is_no_all_clear_and_brings_back_none`
- **Script:** `removed-rule-reads-as-all-clear.py`
