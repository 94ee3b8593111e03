# A bad update opened an alert where gateways send in turn

- **Found by:** A model tester. 4dece0a has it too.
- **How it showed:** Three of twelve gateways sent in each window. Nine gained 7 °C, one or two at a time, and opened a heat alert in air of 31 °C.
  The new tests found the converse too: real smoke left such gateways in doubt for as long as it lasted.
- **Cause:** A doubt began and ended only by the neighbours that were heard in that very window.
- **Fix:** Each such leap is kept in mind, and judged at the gateway's next report, by what its neighbours have read since. Four in one round
  are the air. Slow gateways' last readings also end a doubt.
- **What failed:** At first a silent gateway in doubt counted as a neighbour that had stayed, so real smoke began doubts of its own.
- **Cost:** A sharp front that takes under four whole gateways in each round may now only warn, as it does [among quick ones](air-that-follows-the-wiring.md).
  None of 120 random hazards in such towns was left in doubt, against one before.
  A leap is still believed for its first round, in which nothing tells it from the air.
- **Tests:** `tests/alerts/test_updates.py::test_an_update_of_gateways_that_send_in_turn_opens_nothing_and_hides_no_hazard`, and the next.
- **Script:** `update-of-polled-gateways-opens-an-alert.py`.
