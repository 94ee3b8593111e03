# A made-up plan number took a node out of service

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** One probe that named plan 99 kept a node unready, even after that gateway was revoked.
- **Cause:** A node believed the median of the gateways that it had heard lately, which could be one, with no proof.
- **Fix:** It believes a gateway only if it shows the plan's signature, as every release's does. The median is gone.
- **Test:** `tests/node/test_plan_authority.py::test_a_gateway_stops_a_node_only_with_a_proof`.
- **Script:** `one-gateways-plan-number-stops-nodes.py`
