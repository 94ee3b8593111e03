# A range that changed while a gateway ran 0.1.0 never reached it

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** After its upgrade it went on rejecting readings that were in range.
- **Cause:** It had been sent the configuration's number without the kinds, so the nodes took it to be up to date.
- **Fix:** A gateway gives the number of its schedule apart from that of its plan. One that has none is sent it.
- **Test:** `tests/gateway/test_terms.py::test_an_upgraded_gateway_learns_the_range_of_a_plan_that_it_knows`.
- **Script:** `upgraded-gateway-never-learns-changed-range.py`
