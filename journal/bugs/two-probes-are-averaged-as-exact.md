# A hub averaged a device's two probes as exact

- **Found by:** A model tester.
- **How it showed:** Probes of 15 °C and 11 °C in one message gave an exact 13.
- **Cause:** Readings that are dated by arrival were never a conflict, since two messages may share a tick.
- **Fix:** Two values of one sensor and moment in one message are filed as a conflict, and a post gets 422.
- **Cost:** About 50 ns for each undated reading.
- **Test:** `tests/hub/test_values.py`: `test_two_probes_in_one_message_with_no_time_are_a_conflict_and_no_average`.
- **Script:** `two-probes-are-averaged-as-exact.py`.
