# Renaming a district switched off the rule that named it

- **Found by:** A model tester, on 0.3.2.
- **How it showed:** A rule watched `d0`, and an edit renamed that to `north`. At an exact 90 µg/m³ there was no alert,
  `/v1/alerts` said `clear`, and `status` was healthy.
- **Cause:** `apply` checked only new rules against the sensor list.
- **Fix:** It also checks the rules that name a district which the new list ends. One that ended earlier holds up no other
  change, such as a mute.
- **Test:** `tests/admin/test_changes.py::test_a_list_cannot_take_away_a_district_that_a_rule_names`.
