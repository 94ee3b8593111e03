# A border gateway's late data was stuck behind the other cell

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** With the cells cut apart, windows stayed estimated in both, though each had a majority.
- **Cause:** No node could acknowledge for both cells, so the gateway offered its oldest 64 reports for ever.
- **Fix:** A batch goes to each replica in turn. Reports that none settles get only every second round.
- **Test:** `tests/gateway/test_backlog_order.py`,
  `tests/gateway/test_service.py::test_a_backlog_that_is_never_settled_is_still_offered_whole`.
- **Script:** `border-backlog-blocked-by-other-cell.py`
