# A day's average was undecided for a minute after a start

- **Found by:** A model, as the cost of [an earlier fix](long-average-stalls-the-worker.md).
- **Cause:** A worker read one second's worth of history after each window, and then stood idle for nine.
- **Fix:** The publishing replica also reads in its spare time, in steps of a tenth of a second that any other job goes ahead of.
- **Cost:** None. The same work is done sooner.
- **Test:** `tests/alerts/test_evaluator.py::test_a_publisher_reads_a_long_average_in_its_spare_time_and_waits_for_no_window`.
- **Open:** A window that closes within about 7 s of the start is still undecided. Making it wait is the earlier bug, and saving the sums
  would not help a new rule. The expected failure is `test_a_rule_with_a_long_average_has_a_verdict_as_soon_as_a_node_has_started`.
