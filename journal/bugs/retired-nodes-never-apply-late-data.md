# Nodes with no current cell never trusted their clocks

- **Found by:** Two model testers, on 0.2.0.
- **How it showed:** After an outage of over 20 minutes, retired nodes acknowledged late data and never applied it. A
  node that held no cell kept `status` from being healthy.
- **Cause:** No gateway talks to such a node, and its peers' news carried their clocks but not the time that gateways
  had borne out.
- **Fix:** The news carries that time too.
- **Test:**
  `tests/node/test_member.py::test_a_node_with_no_cell_learns_the_time_that_its_peers_gateways_bear_out`.
- **Script:** `retired-nodes-never-apply-late-data.py`, `spare-node-never-healthy.py`
