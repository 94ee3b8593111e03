# A rule named `suspect` had no all-clear in CAP

- **Found by:** A model tester, on the unreleased 0.3.0.
- **How it showed:** Its alert was in the feed, and its ending was not.
- **Cause:** The feed left out notices by their public name.
- **Fix:** It goes by the track's name, which no rule can have. Refusing the name would have stopped sites that use it.
- **Test:** `tests/alerts/test_api.py::test_a_rule_that_is_named_suspect_has_its_all_clear_in_the_feed`
- **Script:** `rule-named-suspect-gets-no-cap-all-clear.py`
