# After an outage, a node that still hung held up the backlog

- **Found by:** A model tester, on unreleased 0.3.0.
- **How it showed:** With a majority back, 16 of 24 live sensors were first published as estimates in each missed
  window.
- **Cause:** A backlog is not hedged, and waited 10 s at a time for the hung node. The nodes wait 6 s for missed
  reports.
- **Fix:** A backlog avoids a node whose last request ran out of time, passes a dead one with no pause, and starts again
  as soon as a live report gets through.
- **Test:** `tests/gateway/test_service.py::test_after_an_outage_the_backlog_keeps_clear_of_a_node_that_still_hangs`.
- **Script:** `hung-node-holds-backlog-so-live-sensors-are-estimated.py`
