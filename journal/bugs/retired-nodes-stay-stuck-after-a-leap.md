# After a corrected leap, retired nodes refused their history

- **Found by:** A model tester, on 0.3.0.
- **How it showed:** Its reads got 503 and its late reports `retry`, for good.
- **Cause:** They were about to retract, which needs the gateways to confirm the time, and no gateway calls a retired
  node.
- **Fix:** A node that hears no gateway goes by those that its peers have just heard.
- **Test:**
  `tests/replication/test_clock.py::test_a_node_that_no_gateway_calls_confirms_the_time_by_those_of_its_peers`.
- **Script:** `retired-nodes-stay-stuck-after-a-leap.py`
- **Closed:** Its fix and test went with the rule. A retraction reaches every node by the chain. See [the
  rule](../running-nodes-keep-their-time.md).
