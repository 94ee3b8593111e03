# Readings after a joined window never counted

- **Found by:** A model tester.
- **How it showed:** Once two gateways' parts had been added up as exact, further readings got 202 and changed nothing.
- **Cause:** The parts were dropped once their sum was full.
- **Fix:** The parts of a sum are kept, and it is worked out again at each revision.
- **Cost:** None.
- **Test:** `tests/publisher/test_parts.py::test_a_further_reading_revises_a_sum_that_was_exact`.
- **Script:** `readings-after-a-joined-window-are-dropped-in-silence.py`.
