# Two thirds of running gateways were listed as unreachable

- **Found by:** A model tester, on 0.4.0.dev1.
- **How it showed:** Six gateways' sensors fell silent. The gateways kept calling, and four were `unreachable`.
- **Cause:** An idle gateway calls only its first node, which told only its own builder. The record is written by the replica that
  publishes.
- **Fix:** The node passes heartbeats to every replica of the gateway's cells.
- **Cost:** Up to two small messages a second between a pair of nodes, while gateways send heartbeats, and a table with an entry for each
  gateway. They are a last field of `Halo`, which earlier releases pass over.
- **Test:** `tests/node/test_halo.py::test_a_heartbeat_reaches_every_replica_of_the_gateways_cells`
- **Script:** `connected-gateways-are-listed-as-unreachable.py`
