# The first gateway to call set the site's time

- **Found by:** A model tester, on 0.4.0.dev1.
- **How it showed:** A node with a slow clock published 400 days ahead, and shut out three right gateways.
- **Cause:** Nodes with no possible time took the median of the gateways heard so far, which was one.
- **Fix:** Two must agree, and be most of those heard, unless the site has one gateway.
- **Cost:** Nodes with unset clocks wait for a second gateway.
- **Test:** `tests/replication/test_clock.py::test_the_first_of_several_gateways_does_not_set_the_time_alone`
- **Script:** `first-gateway-heard-sets-the-sites-time.py`
