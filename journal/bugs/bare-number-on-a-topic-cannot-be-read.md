# No setting read a bare number on a topic

- **Found by:** A model tester.
- **How it showed:** ESPHome's messages were lost, with a notice about a missing decoder.
- **Fix:** The number is the field that ends its topic, before or after a level such as `state`. It is not given to a device's only kind, since its other topics have signal levels and uptimes.
- **Test:** `tests/gateway/test_declared.py::test_a_bare_number_is_read_as_the_field_that_ends_its_topic_or_is_named`.
