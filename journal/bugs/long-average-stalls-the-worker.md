# A rule with a day's average stalled the worker

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** An `apply` of such a rule made a window late, even on a tiny site.
- **Cause:** At every start and every change, each replica read all of the longest average at once. That takes 0.8 ms a
  window, or 7 s for a day, for each of a worker's cells.
- **Fix:** It reads the newest 1,440 windows, and as many more after each block. Corrections wait until it has them all.
- **Cost:** A day's average was [undecided for a minute](long-average-is-undecided-for-a-minute.md) after a change of rules or sensors, or on a node that had just started.
- **Test:**
  `tests/alerts/test_evaluator.py::test_a_rule_with_a_long_average_reads_its_history_in_steps_while_the_others_go_on`
- **Expected failure:** For the cost,
  `tests/alerts/test_evaluator.py::test_a_rule_with_a_long_average_has_a_verdict_as_soon_as_a_node_has_started`.
