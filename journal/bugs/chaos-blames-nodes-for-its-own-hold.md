# The history check counted its own hold of gateways against the nodes

- **Found by:** `vicinal chaos --gateways 800 --cells 2 --seed 4006`, on 0.3.2.
- **How it showed:** 91 reports were said to have waited 76 s with a majority in reach.
- **Cause:** `kill-in-backlog` keeps half of the gateways from sending for about 30 s, and did not record that. Those
  reports had waited 40 s after a leap of the clocks when that hold began.
- **Fix:** The fault records which gateways it held, and from when to when. Only that time is excused, and not the kill
  that follows. With the hold added to its record, the run passes.
- **Test:** `tests/chaos/test_checker.py::test_a_reports_wait_is_excused_only_while_its_majority_or_link_is_taken`.
