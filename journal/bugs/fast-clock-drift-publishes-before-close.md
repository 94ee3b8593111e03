# With one node down, a fast clock published windows before their close

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** 9 of 9 windows were published 0.8 s early, with every live sensor estimated.
- **Cause:** With no majority, a node followed whichever clock was near its last time. A drifting clock always is.
- **Fix:** The gateways choose between the nodes' clocks, and heartbeats pass their time to a node that hears few. With
  no gateway, the time runs on by the monotonic clock.
- **Test:** `tests/replication/test_clock.py::test_with_one_node_down_a_drifting_clock_is_not_followed`.
- **Script:** `fast-clock-drift-publishes-before-close.py`
