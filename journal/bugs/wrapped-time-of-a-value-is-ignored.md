# A value's own time was ignored when an object wrapped it

- **Found by:** A model tester.
- **How it showed:** With a `time` of sending, a reading from half an hour before was exact now, if its own time was in `{"value": ...}`, `{"$date": ...}` or the like.
- **Cause:** Only the last key on the way to a time was judged, and only names that speak of measuring counted.
- **Fix:** Every older time casts doubt, unless it is known to be another event's or measurement's. So does one in parts, and one of the value's own that cannot be read. If `time` names one value's own time, each other value goes by its own.
- **Cost:** A message with a `time` and an old `created_at` now needs `time = "time"`.
- **Test:** `tests/gateway/test_declared.py::test_a_value_waits_if_it_has_an_older_time_in_any_wrapping`.
