# A read that was under way when a dead replica was replaced got 503

- **Found by:** `vicinal chaos`, in [run 42](../checks/healing.md).
- **How it showed:** One subscription to the feed, asked 1 s before the move, was refused 1.8 s later, for "cannot reach n2". That was the dead node.
- **Cause:** The live replicas learn of a move moments apart, and refuse each other meanwhile. A read asked again only if the refusal
  that it got said so, and only of the old replicas. The record has just the first refusal, so that this hid such a one is an inference.
- **Fix:** A read that fails is put to the cell again if its replicas have changed since it began, whatever the refusals were.
- **Cost:** Such a read can take its deadline once more.
- **Test:** `tests/api/test_borrowing.py::test_a_read_that_fails_across_a_move_is_put_to_the_new_replicas`.
