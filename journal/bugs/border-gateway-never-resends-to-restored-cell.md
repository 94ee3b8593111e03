# A border gateway never resent to a cell on other nodes

- **Found by:** A model tester, on 0.3.0.
- **How it showed:** That cell came back on old disks. Ten acknowledged windows of the gateway stayed estimated, though
  its spool had them.
- **Cause:** Only a cell's own nodes gave the order to resend, and the gateway called others, which forward.
- **Fix:** Nodes tell each other their outages, and pass them on to the gateways whose reports they forward.
- **Test:** `tests/node/test_resends.py::test_a_gateway_gets_the_orders_of_the_nodes_that_its_reports_are_forwarded_to`.
- **Script:** `border-gateway-never-resends-to-restored-cell.py`
