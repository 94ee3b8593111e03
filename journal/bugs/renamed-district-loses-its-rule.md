# Renaming a district switched off the rule that named it

- **Found by:** A model tester, on 0.3.2.
- **How it showed:** A rule watched `d0`, and an edit renamed that to `north`. At an exact 90 µg/m³ there was no alert,
  `/v1/alerts` said `clear`, and `status` was healthy.
- **Cause:** `apply` checked only new rules against the sensor list.
- **Fix:** It also checks the rules that name a district which the new list ends. One that ended earlier holds up no other
  change, such as a mute.
- **Found again:** A second model tester could not rename a district along with its rule as a site's first change, since
  `apply` took the edited files for the settings in force, and checked them against the old list. It now takes the nodes'.
- **Test:** `tests/admin/test_changes.py::test_a_list_cannot_take_away_a_district_that_a_rule_names`, and
  `tests/admin/test_apply.py::test_the_first_change_may_rename_a_district_and_name_it_in_a_rule`.
