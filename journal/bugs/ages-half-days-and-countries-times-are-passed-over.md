# An age, a column of AM and PM, and a country's time were passed over

- **Found by:** A model tester.
- **How it showed:** A value beside `"age": 1800` was published as the present. `import` read `9:00` beside `PM` as the morning, and the times under "Time: Beijing" as UTC. A SenML `t` that was text cost its reading.
- **Cause:** None of them was a sign, and SenML checked a time's type before any setting could apply.
- **Fix:** An age beside the values counts as a time that cannot be read. `import` compares each row's hour with its AM or PM, and knows the countries and the names of times in the IANA's tables. A `t` as text waits for `time = "t"`.
- **What failed:** Any age of over 3 s was first a sign. That held back Sensor.Community's `data.json`, whose age runs up to its period, so the limit is now a minute or the period. In SenML it is a minute.
- **Test:** `tests/gateway/test_hints.py::test_a_value_with_an_age_is_not_taken_for_the_present`, `test_a_senml_time_as_text_waits_for_the_line_that_reads_it`, and the last three of `tests/recording/test_clues.py`.
