# With one node down, a slow or paused clock delayed every window

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Windows were 23 s late after a drift, and 40 s after a pause, and `status` blamed the gateways.
- **Cause:** With no majority, a node followed whichever clock was near its last time. A drifting clock always is.
- **Fix:** The gateways choose between the nodes' clocks, and heartbeats pass their time to a node that hears few. With
  no gateway, the time runs on by the monotonic clock.
- **Test:** `tests/replication/test_clock.py::test_with_one_node_down_a_drifting_clock_is_not_followed`.
- **Script:** `slow-clock-drift-delays-windows.py`, `paused-machine-keeps-stale-time.py`
