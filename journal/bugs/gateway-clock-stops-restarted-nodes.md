# Gateways with stale clocks kept restarted nodes from publishing

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** After a power cut of 5 s, three right nodes published nothing until the gateways' clocks were set.
- **Cause:** Any gateway that was heard and did not agree overruled a time that followed on from the last run.
- **Fix:** Gateways whose time is before the last run do not count. The rest overrule the nodes only if most of them
  agree on another time.
- **Test:** `tests/replication/test_clock.py::test_gateways_that_boot_with_saved_times_do_not_stop_restarted_nodes`.
- **Script:** `gateway-clock-stops-restarted-nodes.py`
