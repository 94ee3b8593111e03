# Replacing all nodes stranded an absent gateway, unnamed

- **Found by:** A model tester, on 0.4.0.dev1.
- **How it showed:** The gateway reached no node after its return, and nothing had warned of it.
- **Cause:** `apply` gave its advice only if the moves ended while it ran, and looked only at each plan's first replicas.
- **Fix:** It warns when the nodes are retired, by every set of replicas that a cell has had.
- **Cost:** A gateway that falls silent after the command is named only when that is run again, as it asks.
- **Test:** `tests/admin/test_stragglers.py::test_it_names_them_as_soon_as_their_nodes_or_those_nodes_heirs_are_retired`
- **Script:** `retiring-all-nodes-strands-a-gateway-unnamed.py`
