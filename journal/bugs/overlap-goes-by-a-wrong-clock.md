# A rotation's overlap went by a wrong clock

- **Found by:** A model tester.
- **How it showed:** A node with a slow clock admitted a rotated token after its overlap, and the operator's clock set the
  overlap's end. The scripts were lost, and the tests reproduce their descriptions. A fast clock on the operator's machine
  also ended everyone's overlap at the next edit.
- **Cause:** A node with no agreed time used its own, and the commands used their machine's.
- **Fix:** Only the nodes' time dates an overlap or ends one for good. If no node gives one, `rotate` uses its own and says
  so. A node with no agreed time answers a rotated reader token with 503. It still hears peers and gateways by its own clock,
  since it needs them to find the time, but it takes no report.
- **A second find:** Nodes that all restarted 30 minutes behind agreed with each other, and admitted the token again
  (`ended-token-returns-on-a-clock-that-is-known-wrong.py`). A time that they refuse, or have run through, now counts as none.
- **Cost:** That 503, for a moment after each start.
- **Test:** `tests/node/test_revocation.py::test_a_node_with_a_slow_clock_admits_no_token_whose_overlap_has_ended` and
  `::test_an_overlap_is_dated_by_the_nodes_time`, and
  `tests/site/test_grants.py::test_a_fast_clock_on_the_operators_machine_ends_nobodys_overlap`.
