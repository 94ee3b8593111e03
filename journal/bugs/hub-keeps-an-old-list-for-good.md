# A hub kept an old list for good

- **Found by:** A model, in a review of the design. A model tester showed it with a changed unit.
- **How it showed:** After a kind's unit was changed so that a field no longer suited it, no report was stored, and `status` exited 0.
- **Cause:** A list that raised was never tried again, and one unsuitable field refused the whole list.
- **Fix:** The parsers keep the last table of kinds that suits, so only that field waits. Any other failure is tried again. Both make the site unhealthy.
- **Test:** `tests/hub/test_holding.py`: `test_a_hub_takes_up_a_list_whose_kinds…`; `tests/hub/test_server.py`: `test_a_list_that_cannot_be_taken_up…`.
