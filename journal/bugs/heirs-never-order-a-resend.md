# After a restore of all nodes, their heirs never ordered gateways to send again

- **Found by:** A model tester.
- **How it showed:** A gateway was off during the restore, and two nodes were replaced before it returned. None of its ten
  acknowledged windows came back.
- **Cause:** A node took a peer's orders only from its first news, which a spare hears before it shares a cell.
- **Fix:** It takes them from the first news since the two have shared one.
- **Cost:** None.
- **Test:** `tests/node/test_resends.py::test_a_spare_takes_the_orders_of_the_replicas_that_it_joins`.
- **Script:** `heirs-never-order-a-resend.py`.
