# Periods that hold a recut got 503 on a healthy site

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** With six cells, all 12 reads of the running day were refused as "being revised".
- **Cause:** All cells but one had to repeat their answers, so any two that published during a pass spoiled it.
- **Fix:** A row is made of one cell of each plan. So all plans but one must repeat themselves, and the present plan's cells may
  all change.
- **Test:** `tests/api/test_missed_edits.py::test_a_day_with_a_recut_is_served_while_every_present_cell_publishes`.
- **Script:** `hours-across-a-recut-are-refused.py`
