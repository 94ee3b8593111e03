# A measurement's own time was ignored under a near name

- **Found by:** A model tester.
- **How it showed:** A value with `measurement_date` an hour before its message's `time` was exact in the present window.
- **Cause:** efd60b2b had cut the names down to a short list, so that `previous_reading_at` would not count.
- **Fix:** Any name with such a stem counts, unless it speaks of an earlier reading, a start or an extreme.
- **Cost:** None.
- **Test:** `tests/gateway/test_statements.py::test_only_the_time_of_its_measurement_casts_doubt_on_a_dated_value`.
- **Script:** `measurement-time-under-a-near-name-is-ignored.py`.
- **Then:** A second tester had fresh readings refused for `last_rain_recorded_at` and the like. Other quantities and upkeep are now passed over. Any further name gets a refusal that names `ignore`.
