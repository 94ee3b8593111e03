# Further hints of a unit, time or zone were passed over

- **Found by:** A model tester.
- **How it showed:** 41 °F was 41 °C beside `useF`, under `air_f`, on a topic that ends in `temperature/F`, and in SenML beside a heading's or another record's unit. An old value was new if its time was in a stored entry, in an array of parts, or in an object called `building`. `import` took local times for UTC beside `+0200`, `station_timezone` or a Unix time that disagreed.
- **Cause:** SenML had a smaller search than JSON. A name on the way to a value was taken for another event's. The rest were forms that no pattern had.
- **Fix:** SenML searches all labels, records and the topic. The patterns take those forms.
- **Test:** `tests/gateway/test_hints.py::test_the_line_that_a_hint_of_fahrenheit_asks_for_settles_it`.
