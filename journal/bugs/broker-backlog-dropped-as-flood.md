# A broker's queue was acknowledged, and then dropped as a flood

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** After a gateway had been down for 130 s, 7 of 15 windows never turned exact, and a notice blamed a
  sensor.
- **Cause:** Messages were acknowledged on arrival, so the broker's queue came at parsing speed into a queue of 16 MiB
  that dropped its newest.
- **Fix:** A confirmed message is never dropped. Acknowledgements wait for room, and a waiting reading takes 14 bytes
  instead of 200.
- **Attempts that failed:** With only that, the script still failed: readings that had waited counted as gathered
  already, so 20 windows gave 619 large reports, and the nodes put them off. Gathering now starts at filing.
- **Test:** `tests/gateway/test_intake.py::test_a_backlog_is_held_back_and_never_shed_while_other_senders_go_on`,
  `tests/gateway/test_intake.py::test_a_backlog_that_waited_gives_a_report_for_each_window_and_not_for_each_turn`.
- **Script:** `broker-backlog-dropped-as-flood.py`
