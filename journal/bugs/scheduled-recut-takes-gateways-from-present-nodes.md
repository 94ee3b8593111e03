# A scheduled recut took the gateways from the present nodes

- **Found by:** A model tester, on 0.3.0.
- **How it showed:** A move to three new nodes was due the next day. When those were stopped, the whole city was
  unknown.
- **Cause:** Gateways were given only the newest plan's nodes, at once.
- **Fix:** If that plan is over two minutes away, the present registrars follow in a gateway's list. Any node forwards
  reports. After an ordinary recut the list has only the new nodes, so no gateway goes on calling retired ones.
- **Test:** `tests/node/test_routing_table.py::test_gateways_keep_the_present_nodes_until_a_recut_is_near`.
- **Script:** `scheduled-recut-takes-gateways-from-present-nodes.py`
