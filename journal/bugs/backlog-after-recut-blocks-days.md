# A backlog made a day with a recut unreadable

- **Found by:** A model tester, on 0.3.2, with a gateway that sent three hours of readings from before a recut.
- **How it showed:** With every node up, about a fifth of the reads of that day got 503.
- **Cause:** No one claim covers two cells, so a read needed two equal rounds of answers from all of them. The cell that
  absorbed the backlog seldom gave the same answer twice.
- **Fix:** It is enough that all cells but one repeat themselves: their states then held when that one answered.
- **Cost:** None; a quiet day takes one request fewer. A read can still get 503 while two of its cells keep changing.
- **Tests:** The two about a day with a recut in `tests/api/test_recuts.py`
