# A cursor with deeply nested lists raised an internal error

- **Found by:** A model, by fuzzing the change feed's cursor, on 0.3.0. It was not shown on real processes.
- **How it showed:** Decoding raised `RecursionError`, where any other bad cursor gives the error that is answered with 400.
- **Cause:** The decoder skips the fields that it does not know, however deep they are.
- **Fix:** It is refused like any other bad cursor.
- **Test:** The fuzz target `cursors`, in `tests/fuzz/test_decoders.py`.
