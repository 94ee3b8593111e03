# A device's uptime was taken for its time

- **Found by:** A model tester.
- **How it showed:** After the fix for other time keys, `"timestamp": millis()` lost every reading from its twelfth day,
  and was misdated on its twenty-first.
- **Cause:** Any number from 1e9 on under such a name was a Unix time.
- **Fix:** A number that has been seen to grow into that range is a counter. Any other dates a reading only if it is
  within 40 days of now, and otherwise withholds it. A gateway that first hears it after the twelfth day cannot know, and
  withholds until the path is under `ignore`, but for the hour in which the count passes the present time.
- **Cost:** None.
- **Test:** `tests/gateway/test_statements.py::test_an_uptime_that_grows_to_look_like_the_present_time_dates_nothing`.
- **Script:** `json_survey.py`.
