# After a gap, an alert vanished or came late

- **Found by:** The history check, on 0.2.0, and then a model tester.
- **How it showed:** An open alert left the list, and its successor came 22 to 25 s late, in 3 of 22 fault runs.
- **Cause:** A block whose vote an outage had cut short was decided minutes later, and its ending won.
- **Fix:** Only a checkpoint ends an alert, and a block that turns up behind one ends nothing. `journal/alerts-state.md`
  has the design.
- **Test:** `tests/alerts/test_forks.py::test_a_block_that_an_outage_cut_short_ends_and_dates_back_nothing`
- **Script:** `alert-vanishes-after-stall.py`
