# A node that stood aside would not judge a gateway's clock

- **Found by:** A model, in the gateways' log of [chaos seed 13005](../checks/seed-13005.md).
- **How it showed:** A minute after their start, all three nodes answered "this node is warming up" within the same seconds, to gateways whose clocks had jumped.
  How much that added to their reports' delay is not known, since the log does not have every refusal.
- **Cause:** A node turns empty batches away while any one of its cells cannot build and that cell's other replicas can, so that gateways stay with those.
  With several cells, every node can do so at once. But an empty batch is also how a gateway gets its clock judged, and it sends no report until then.
- **Fix:** A batch that says that its clock has no proof is answered.
- **Cost:** A gateway that has just booted, or whose clock was set, may send its reports to a node that is still loading its models.
- **Test:** `tests/node/test_ingest_handler.py::test_a_node_that_stands_aside_still_judges_a_clock_that_has_no_proof`
