# Sound payloads were refused

- **Found by:** A model tester.
- **How it showed:** After the fixes for misread JSON, a value was refused for another measurement's unit, a `utc_offset` or
  today's date. The 422 gave a false cause. No release had it.
- **Cause:** Any unit or time nearby was a doubt.
- **Fix:** A unit is another's if it stands with that measurement, a quantity of no shipped kind, or a duration. A time that
  equals the reading's in UTC casts no doubt.
- **Cost:** None.
- **Test:** `tests/gateway/test_statements.py::test_what_a_message_says_of_other_things_spoils_no_value`.
