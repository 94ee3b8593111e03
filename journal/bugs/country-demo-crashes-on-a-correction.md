# The country's demo crashed on a correction

- **Found by:** A model tester.
- **How it showed:** After both hubs were paused for 30 s, the demo raised `KeyError`, and its nodes ended.
- **Cause:** The narrator read `state`, which a correction lacks.
- **Fix:** It tells a correction once, as such.
- **Cost:** None.
- **Test:** `tests/live/test_narrator.py`.
