# Some wrong clocks delay publishing (open)

- **Found by:** A model, reading the design of 0.2.0.
- **How it showed:** With one replica down, a restarted one waits for as long as the gateways' clock is ahead. After a
  lasting step back of all clocks, publishing pauses until they pass the newest window. After 20 minutes down, it waits
  for a gateway.
- **Cause:** Each case looks just like one in which publishing would be unsafe: both nodes' clocks are behind and the
  replica has forgotten votes, the newest windows are real, or all nodes have booted ahead.
- **Fix:** Only for [gateways that boot behind](gateway-clock-stops-restarted-nodes.md). No data is lost in the other
  cases.
- **Attempts that failed:** Believing the two nodes, or the time that the peer has kept. The two tests beside that one
  show that each reopens decided windows.
- **Test:**
  `tests/replication/test_recovery.py::test_with_one_replica_down_gateways_that_are_ahead_do_not_hold_back_a_restart`,
  an expected failure.
