# A message whose time could not be read was lost, and did not wait

- **Found by:** A model tester.
- **How it showed:** A mistyped `time`, an uptime under that name, or a SenML time under an unknown label cost the reading. So did pasting the line that `status` gave for a time in nanoseconds.
- **Cause:** Those were taken for faults that no setting mends.
- **Fix:** They wait. SenML takes `time`, `time_zone` and `ignore`, and a named time may be in any unit down to nanoseconds.
- **Test:** `tests/gateway/test_hints.py::test_a_value_whose_named_time_is_none_waits_for_the_right_name`.
