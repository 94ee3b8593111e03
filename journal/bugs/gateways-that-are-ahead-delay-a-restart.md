# With one node down, gateways that were ahead delayed a restart (partly open)

- **Found by:** A model, reading the rule for a restarted replica.
- **How it showed:** Gateways' clocks were an hour ahead, so a replica that restarted voted on nothing for an hour.
- **Cause:** It may vote only on windows that close after its boot by every clock, the gateways' included.
- **Fix:** A gateway that saw its proved clock jump ahead says so, and then counts with the time that it had before, unless either node's clock has the new one.
  Gateways that *boot* ahead, and those of earlier releases, still delay it: see [why](../checks/clocks-that-look-alike.md).
- **Cost:** None.
- **Test:** `tests/replication/test_recovery.py::test_with_one_replica_down_gateways_that_are_ahead_do_not_hold_back_a_restart`, with an expected failure for a boot.
