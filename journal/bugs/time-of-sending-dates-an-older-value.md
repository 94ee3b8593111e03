# The time of sending dated an older value

- **Found by:** A model tester.
- **How it showed:** A value with its own time of half an hour ago was exact in the present window, if the message also had a
  time at its top.
- **Cause:** Once a stamp was found, no other time was looked at.
- **Fix:** Unless `time` is set, an earlier time in the value's own object, or under a name such as `measured_at`, withholds
  the reading and is named.
- **Cost:** None.
- **Test:** `tests/gateway/test_statements.py::test_the_time_of_sending_does_not_date_an_older_value`.
- **Then:** A model tester showed that `last_cleaning` lost a sound reading, and that a time under `values` or with no zone was
  missed. Only whole names of a stamp or a measurement count now, in those places too.
