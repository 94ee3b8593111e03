# A burst made two healthy hubs lose live undated messages

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** 40 of 120 went to `uncounted.csv` while other devices sent their backlog.
- **Cause:** Ticks' confirmations waited behind the readings, so hubs that were 2 s behind stopped ticking.
- **Fix:** Ticks have a connection of their own. See [the link to the broker](../broker-link.md).
- **Cost:** A hub keeps two connections to each broker.
- **Test:** `tests/hub/test_broker.py::test_what_the_broker_drops_of_a_burst_comes_on_the_next_connection_and_counts_once`.
- **Script:** `burst-loses-other-devices-undated-messages.py`
