# A message's unit was not applied to its stored values

- **Found by:** A model tester.
- **How it showed:** With °F stated once, the present 50 was 10 °C, and a stored 48.2 was an exact 48.2 °C.
- **Cause:** The unit was looked for only in the value's own entry.
- **Fix:** It is looked for there, and then in the rest of the message.
- **Cost:** None.
- **Test:** `tests/gateway/test_statements.py::test_a_unit_in_any_layout_applies_to_present_and_stored_values`.
- **Script:** None.
