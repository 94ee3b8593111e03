# The client overran `timeout_s`

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** With all nodes frozen, `Unavailable` came after 18.7 s in place of 10.
- **Cause:** The time was checked only after a whole round, whose patience had doubled.
- **Fix:** It is checked before each node, and caps the patience.
- **Test:** `tests/api/test_manual.py::test_the_client_gives_up_on_frozen_nodes_at_its_timeout`.
- **Script:** `client-overruns-timeout.py`
