# A gateway that reaches only its third node is first estimated

- **Found by:** A model tester, during the work on 0.3.2.
- **How it showed:** In 6 of 6 cuts, its first window was published as an estimate. A gateway that kept its first or
  second node was not, in 4 of 4 cuts.
- **Cause:** It waits 0.25 s for each of two nodes before it asks the third, and the shortest grace is 0.45 s. From the
  next window on, it asks the third first.
- **Fix:** While all three replicas are healthy, and at most two gateways or 3% are missing, they get the 0.35 s that a gateway gets whose
  replica has gone quiet. So neither an outage nor a failover waits longer. More that are cut off at once are waited for only if they
  stand out among one replica's gateways, as before.
- **Cost:** A window in which so few gateways newly fall silent comes 0.35 s later.
- **Attempts that failed:** A grace of at least 0.65 s beyond the usual delay mended it in the simulation. But every
  outage then waited 0.25 s longer or more, and a failover took up to 1.15 s. Six tests of the wait failed.
- **Test:** `tests/replication/test_silence.py::test_a_gateway_that_reaches_only_its_third_replica_is_in_the_first_block`.
- **Script:** `gateway-cut-from-two-nodes-is-estimated.py`
