# An export dropped past roles once no sensor had one

- **Found by:** A model tester.
- **How it showed:** After the only evidence sensor became a member, an export of its past had no `role` column.
- **Cause:** The columns went by today's list.
- **Fix:** They are there if any list of an exported cell states traits.
- **Cost:** None.
- **Test:** `tests/partners/test_hours.py::test_an_export_has_past_roles_though_todays_list_states_none`.
- **Script:** `export-drops-past-roles-once-no-sensor-has-one.py`.
