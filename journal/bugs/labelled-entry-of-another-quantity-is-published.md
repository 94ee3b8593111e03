# A value that was labelled as another quantity was published

- **Found by:** A model tester.
- **How it showed:** When an array's entries moved up, a humidity of 48 and a signal of -38 were exact temperatures.
- **Cause:** The label was heeded only beside a key such as `value`, and housekeeping was no quantity.
- **Fix:** It is heeded beside any key that names no quantity, such as `lastValue` or `average`.
- **Cost:** None.
- **Test:** `tests/gateway/test_statements.py::test_a_label_is_heeded_whatever_the_number_is_called`.
