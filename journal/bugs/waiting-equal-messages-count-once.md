# Undated messages that had waited counted once if they were equal

- **Found by:** A model tester.
- **How it showed:** Of four queued messages with 10, 10, 10 and 50, two were taken for copies.
- **Cause:** They come together and are stamped a millisecond apart, which is what a restamped copy looks like.
- **Fix:** A message that may have queued for over a period is marked so, also in the log, and is a copy only under the
  very same stamp. The other half of this note stays: after a clock steps back, two values under one stamp cannot be
  dated, so the second is refused by name and kept in `uncounted.csv`.
- **Cost:** None.
- **Test:** `tests/gateway/test_edits.py::test_equal_messages_that_waited_together_are_no_copies`.
- **Script:** None.
